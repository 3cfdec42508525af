#include "import/import.h"

#include <numeric>

#include "base/fail.h"
#include "binding.h"
#include "formats/csv/fractions.h"
#include "formats/csv/remarks.h"
#include "formats/mixed_sources.h"
#include "import/namesakes.h"
#include "text/channel_columns.h"

namespace freezeframe::python {
namespace {

// A sensor's name, channels, units, times and values; and its stamps and flags, which are empty
// unless a read gave the table; and its times as they were spelled, if they were text.
using SensorRecords =
    std::tuple<std::string, std::vector<ChannelTuple>, std::vector<std::string>, py::buffer,
               py::buffer, py::buffer, py::buffer, std::vector<std::string>>;

template <class T>
std::vector<T> copy_of(const py::buffer& buffer) {
  const Items<T> items(buffer);
  return {items.span().begin(), items.span().end()};
}

// Times that are text may lack the leading zeros of their fractions, as those of a file may.
Result<> check_spelling(const formats::Recording& recording, std::span<const std::string> texts,
                        std::vector<std::string>& notes) {
  if (texts.size() != recording.size() || !recording.stamps.empty()) return {};
  std::vector<formats::Fraction> fractions;
  fractions.reserve(texts.size());
  for (const std::string& text : texts) fractions.emplace_back(formats::fraction_in(text));
  std::vector<std::uint32_t> rows(texts.size());
  std::iota(rows.begin(), rows.end(), 0);
  const std::span<const std::uint32_t> all = rows;
  std::vector<formats::Guess> guesses;
  const Result<> sound = formats::check_fractions(fractions, recording.times, {&all, 1}, guesses);
  const auto about = [&](const std::string& text) {
    return fmt::format(
        "sensor '{}': {}. That is a flag of the command `import`; in a table, write "
        "every fraction with the same number of digits",
        recording.sensor.name, text);
  };
  if (!sound) return fail(ErrorCode::invalid, "{}", about(sound.error().message));
  for (const formats::Guess& guess : guesses) notes.push_back(about(guess.note));
  return {};
}

// Gives the notes. `one_source` is the caller's word that the rows are all of one.
std::vector<std::string> import_records(const std::string& cluster, const std::string& dataset,
                                        const std::vector<SensorRecords>& sensors, bool keep_open,
                                        bool one_source, std::optional<double> rate,
                                        const std::vector<std::string>& angles,
                                        const std::optional<std::string>& stat_covers) {
  std::vector<formats::Recording> recordings;
  recordings.reserve(sensors.size());
  for (const auto& [name, channels, units, times, values, stamps, flags, texts] : sensors) {
    recordings.push_back({.sensor = specs_of({name}, channels, {}, 0).front(),
                          .times = copy_of<SensorTime>(times),
                          .flags = copy_of<std::uint32_t>(flags),
                          .values = copy_of<std::uint8_t>(values),
                          .stamps = copy_of<Instant>(stamps)});
    for (std::size_t i = 0; i < channels.size(); ++i)
      recordings.back().sensor.channels[i].unit = units.at(i);
  }
  std::vector<std::string> notes;
  ImportReport report = without_gil([&]() -> Result<ImportReport> {
    const formats::Namesakes namesakes = namesakes_in(cluster, dataset);
    for (auto given = sensors.begin(); formats::Recording & recording : recordings) {
      TRY(check_spelling(recording, std::get<7>(*given++), notes));
      if (!recording.stamps.empty()) adopt_namesake(recording, namesakes);
      const Channel* channel =
          one_source || !recording.stamps.empty() ? nullptr : find_source_channel(recording);
      if (channel != nullptr) {
        return fail(ErrorCode::invalid,
                    "rows that share a time differ in column '{0}': give sensor='{0}' if it names "
                    "their source, or a name of your own if they have only one",
                    channel->name);
      }
      if (recording.stamps.empty()) channel = find_point_channel(recording, one_source);
      if (channel == nullptr) continue;
      return fail(ErrorCode::invalid,
                  "rows differ in column '{0}', so their values may be of several points: give "
                  "sensor='{0}', or a column that has each point's whole name. If they are of one, "
                  "rename that column 'note'",
                  channel->name);
    }
    formats::FileOptions options{.angles = TRY(parse_angle_settings(angles)),
                                 .namesakes = namesakes};
    if (stat_covers) {
      if (*stat_covers != "row" && *stat_covers != "pmu")
        return fail(ErrorCode::usage, "stat_covers is 'row' or 'pmu'");
      options.stat_covers =
          *stat_covers == "row" ? formats::StatCovers::row : formats::StatCovers::pmu;
    }
    TRY(formats::apply_headings(recordings, options, notes));
    return import_recordings(cluster, std::move(recordings),
                             {.dataset = dataset, .keep_open = keep_open, .rate = rate});
  });
  report.notes.insert(report.notes.begin(), notes.begin(), notes.end());
  for (const ImportReport::Part& part : report.parts) {
    if (part.shared_times == 0) continue;
    report.notes.push_back(
        fmt::format("{} rows of '{}' share a time with an earlier row; all are kept",
                    part.shared_times, part.sensor));
  }
  return report.notes;
}

// The catalogue is fetched once, when it is first needed.
struct Namesakes {
  Namesakes(const std::string& cluster, const std::string& dataset)
      : find(namesakes_in(cluster, dataset)) {}

  std::vector<Tags> units(const std::string& name) const {
    std::vector<Tags> found;
    for (const Sensor& known :
         without_gil([&] { return Result<std::vector<Sensor>>(find(name)); })) {
      Tags& units = found.emplace_back();
      for (const Channel& channel : known.schema->channels)
        units[channel.name] = unit_label(channel.in_units());
    }
    return found;
  }

  formats::Namesakes find;
};

}  // namespace

void bind_import(py::module_& module) {
  module.def("import_records", import_records);
  py::class_<Namesakes>(module, "Namesakes")
      .def(py::init<const std::string&, const std::string&>())
      .def("units", &Namesakes::units);
}

}  // namespace freezeframe::python
