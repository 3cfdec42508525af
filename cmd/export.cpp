#include <nlohmann/json.hpp>
#include <set>

#include "formats/comtrade/writer.h"
#include "operator.h"
#include "reading.h"
#include "runtime/whole_file.h"
#include "text/json_line.h"

namespace freezeframe {
namespace {

namespace fs = std::filesystem;

// A record's header describes all its samples, so they are gathered before any is written.
constexpr std::size_t gathered_bytes_max = std::size_t{1} << 30;

struct Arguments {
  std::string folder;
  double line_frequency = 0;
  bool json = false;
};

Result<std::map<SensorId, formats::Recording>> gather(Reading& reading) {
  const std::vector<Instant> span = TRY(reading.open());
  std::map<SensorId, formats::Recording> recordings;
  std::size_t bytes = 0;
  TRY(reading.reader().range(
      span[0], span[1], reading.options(), [&](const Records& records) -> Result<> {
        bytes += records.values.size() + records.size() * sizeof(SensorTime);
        if (bytes > gathered_bytes_max) {
          return fail(ErrorCode::usage,
                      "that is more than 1 GiB of records: give a shorter span, or --sensors");
        }
        for (std::size_t row = 0; row < records.size(); ++row) {
          formats::Recording& recording = recordings[records.sensor[row]];
          recording.times.push_back(records.time[row]);
          recording.stamps.push_back(records.stamp[row]);
          recording.flags.push_back(records.flags[row]);
          std::ranges::copy(records.values_of(row), std::back_inserter(recording.values));
        }
        return {};
      }));
  if (recordings.empty()) return fail(ErrorCode::not_found, "there is no record in that span");
  const auto dataset = TRY(reading.reader().catalog_at(span[1], reading.options())).dataset;
  for (auto& [id, recording] : recordings) {
    const Sensor& sensor = *dataset->find(id);
    recording.sensor = {sensor.name,   sensor.schema->channels, sensor.tags,
                        sensor.timing, sensor.installation,     sensor.recordings};
  }
  return recordings;
}

// A sensor's name may hold anything, and must not lead out of the folder.
std::string stem_for(std::string name, std::set<std::string>& taken) {
  name.resize(std::min<std::size_t>(name.size(), 100));
  std::ranges::replace_if(
      name, [](unsigned char c) { return std::isalnum(c) == 0 && c != '-'; }, '_');
  std::string stem = name;
  for (int number = 2; !taken.insert(CLI::detail::to_lower(stem)).second; ++number)
    stem = fmt::format("{}-{}", name, number);
  return stem;
}

Result<> run(Reading& reading, const Arguments& arguments) {
  const auto recordings = TRY(gather(reading));
  std::set<std::string> taken;
  std::map<SensorId, std::string> paths;
  for (const auto& [id, recording] : recordings) {
    const std::string& path = paths[id] =
        fs::path(arguments.folder) / stem_for(recording.sensor.name, taken);
    for (const char* extension : {".cfg", ".dat"}) {
      if (fs::exists(path + extension))
        return fail(ErrorCode::unsafe, "{}{} exists already: give another --out", path, extension);
    }
  }
  TRY(make_folders(arguments.folder));
  nlohmann::ordered_json report = nlohmann::ordered_json::array();
  for (const auto& [id, recording] : recordings) {
    const auto record = formats::comtrade::write_record(recording, arguments.line_frequency);
    if (!record) {
      fmt::print(stderr, "{} is left out: {}\n", printable(recording.sensor.name),
                 record.error().message);
      continue;
    }
    TRY(replace_whole_file(paths[id] + ".dat", record->dat));
    TRY(replace_whole_file(paths[id] + ".cfg", record->cfg));
    report.push_back({{"sensor", recording.sensor.name},
                      {"file", paths[id] + ".cfg"},
                      {"samples", recording.size()},
                      {"notes", record->notes}});
    if (arguments.json) continue;
    fmt::print("{}.cfg: {} samples of {}\n", paths[id], recording.size(),
               printable(recording.sensor.name));
    for (const std::string& note : record->notes) fmt::print("  {}\n", printable(note));
  }
  if (arguments.json) fmt::print("{}", json_line(report));
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  const auto arguments = std::make_shared<Arguments>();
  for (const char* flag : {"--json", "--format"}) app.remove_option(app.get_option(flag));
  reading->add_instant(app, "T0", "The start, which is left out; written as for `at`")->required();
  reading->add_instant(app, "T1", "The end, which is included")->required();
  app.add_option("--out", arguments->folder, "The folder for a .cfg and a .dat of each sensor")
      ->type_name("DIR")
      ->required();
  app.add_option("--line-frequency", arguments->line_frequency,
                 "In Hz, for sensors that do not give theirs")
      ->type_name("HZ")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--json", arguments->json, "Print the report as JSON");
  return [reading, arguments] { return run(*reading, *arguments); };
}

const Command command(Section::read, "export",
                      "Write the records between two instants as COMTRADE files",
                      "freezeframe export 14:02:06 14:02:09 --sensors 'north/*' --out event",
                      define);

}  // namespace
}  // namespace freezeframe
