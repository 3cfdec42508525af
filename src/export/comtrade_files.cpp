#include "export/comtrade_files.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <set>

#include "base/fail.h"
#include "formats/comtrade/writer.h"
#include "formats/parallel.h"
#include "runtime/files/whole_file.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

constexpr std::size_t gaps_named_max = 10;

// One for each part, and empty if that has no records. A sensor's name may hold anything, and must
// not lead out of the folder.
std::vector<std::string> stems_of(const Excerpt& excerpt) {
  std::vector<std::string> stems;
  std::set<std::string> taken;
  for (const Excerpt::Part& part : excerpt.parts) {
    std::string name = part.sensor->name.substr(0, 100);
    std::ranges::replace_if(
        name, [](unsigned char c) { return std::isalnum(c) == 0 && c != '-'; }, '_');
    std::string& stem = stems.emplace_back(part.size() == 0 ? "" : name);
    for (int number = 2; !stem.empty() && !taken.insert(boost::to_lower_copy(stem)).second;
         ++number)
      stem = fmt::format("{}-{}", name, number);
  }
  return stems;
}

std::vector<std::string> notes_on_gaps(const Excerpt::Part& part,
                                       const formats::Recording& recording) {
  std::vector<std::string> notes;
  const auto late = std::ranges::count_if(
      recording.flags, [](std::uint32_t flags) { return (flags & flag::late) != 0; });
  if (part.size() == 0) notes.emplace_back("it has no record in this span");
  if (late > 0) notes.push_back(fmt::format("samples from the late log: {}", late));
  for (const Gap& gap : std::span(part.gaps).first(std::min(part.gaps.size(), gaps_named_max))) {
    notes.push_back(fmt::format(
        "{} a gap of {}, from {} to {}{}", late > 0 ? "without those it has" : "it has",
        describe_duration(gap.to - gap.from), format_instant(gap.from), format_instant(gap.to),
        gap.late_records == 0
            ? ""
            : fmt::format(", for which the late log has {} records", gap.late_records)));
  }
  if (part.gaps.size() > gaps_named_max)
    notes.push_back(fmt::format("it has {} gaps in all, which `gaps` lists", part.gaps.size()));
  return notes;
}

// Its first field is the station, which is the sensor's name only if no other is known.
bool names_the_sensor(const std::string& cfg, const Sensor& sensor) {
  return cfg.starts_with(sensor.name + ',') && sensor.name.find(',') == std::string::npos;
}

Result<> write_sensor(double line_frequency, const std::string& stem, bool names_sensors,
                      Output& output, ExportedSensor& sensor) {
  const formats::Recording recording = TRY(sensor.part->load());
  sensor.notes = notes_on_gaps(*sensor.part, recording);
  if (sensor.part->size() == 0) return {};
  const auto record = formats::comtrade::write_record(recording, line_frequency, sensor.part->good);
  if (!record) {
    sensor.notes.push_back(record.error().message);
    return {};
  }
  std::ranges::copy(record->notes, std::back_inserter(sensor.notes));
  std::vector<std::string> lines = sensor.notes;
  const Sensor& source = *sensor.part->sensor;
  sensor.is_named_in_header = names_sensors && !names_the_sensor(record->cfg, source);
  if (sensor.is_named_in_header) lines.insert(lines.begin(), "sensor: " + source.name);
  if (!lines.empty())
    TRY(output.add(stem + ".hdr", fmt::format("{}\r\n", fmt::join(lines, "\r\n"))));
  // A reader starts from the .cfg, so that comes last.
  TRY(output.add(stem + ".dat", record->dat));
  sensor.file = stem + ".cfg";
  return output.add(sensor.file, record->cfg);
}

}  // namespace

Result<std::vector<ExportedSensor>> write_comtrade(const Excerpt& excerpt, double line_frequency,
                                                   const std::string& prefix, Output& output,
                                                   bool names_sensors) {
  const std::vector<std::string> stems = stems_of(excerpt);
  std::vector<ExportedSensor> sensors(stems.size());
  std::vector<Result<>> outcomes(stems.size());
  formats::for_each_in_parallel(stems.size(), [&](std::size_t i) {
    sensors[i].part = &excerpt.parts[i];
    outcomes[i] =
        write_sensor(line_frequency, prefix + stems[i], names_sensors, output, sensors[i]);
  });
  for (Result<>& outcome : outcomes) TRY(std::move(outcome));
  return sensors;
}

Result<std::vector<ExportedSensor>> export_comtrade(const Excerpt& excerpt, double line_frequency,
                                                    const std::filesystem::path& folder) {
  for (const std::string& stem : stems_of(excerpt)) {
    for (const char* extension : {".cfg", ".dat", ".hdr"}) {
      const std::filesystem::path path = folder / (stem + extension);
      if (std::error_code ignored; !stem.empty() && exists(path, ignored))
        return fail(ErrorCode::unsafe, "{} exists already: give another --out", path.string());
    }
  }
  TRY(make_folders(folder));
  Output output(folder);
  auto sensors = write_comtrade(excerpt, line_frequency, "", output);
  if (const Result<> synced = output.sync(); sensors && !synced) sensors = fail(synced.error());
  if (!sensors) output.discard();
  return sensors;
}

}  // namespace freezeframe
