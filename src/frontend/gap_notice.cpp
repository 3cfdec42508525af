#include "frontend/gap_notice.h"

#include <fmt/format.h>

#include <set>

#include "client/read_options.h"
#include "frontend/sources.h"
#include "text/record_printer.h"

namespace freezeframe {

std::string sentence_naming(const std::vector<std::string>& sensors, std::string_view what) {
  constexpr std::size_t named_max = 3;
  if (sensors.empty()) return "";
  std::string names;
  for (std::size_t i = 0; i < std::min(sensors.size(), named_max); ++i)
    append_text(names += i == 0 ? "" : ", ", sensors[i], Notation::table);
  return fmt::format("{} sensor{} {}: {}{}", sensors.size(), sensors.size() == 1 ? "" : "s", what,
                     names, sensors.size() > named_max ? ", ..." : "");
}

std::string GapNotice::text() const {
  if (!sensors) return "it was not checked for gaps, which `gaps` lists: " + why_not.message;
  return sentence_naming(*sensors, "had gaps, which `gaps` lists");
}

GapNotice find_gap_notice(Reader& reader, Instant from, Instant to, const ReadOptions& options,
                          Duration budget) {
  const Result<Gaps> found =
      reader.gaps(from, to, sources_of(reader, to, options),
                  {.late_log = GapEffort::LateLog::glance, .budget = budget});
  if (!found) return {.why_not = found.error()};
  std::set<SensorId> ids;
  for (const Gap& gap : found->gaps) ids.insert(gap.sensor);
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const SensorId id : ids) names.push_back(found->dataset->find(id)->name);
  return {std::move(names)};
}

// The picture itself shows which reports are overdue. Only an absent gateway has to be asked about.
GapNotice find_gap_notice(Reader& reader, const Picture& picture, const ReadOptions& options) {
  if (const ReadOptions all = sources_of(reader, picture.at, options);
      all.derive != options.derive) {
    const Result<Picture> whole = reader.at(picture.at, all);
    return whole ? find_gap_notice(reader, *whole, all) : GapNotice{.why_not = whole.error()};
  }
  const auto dataset = reader.dataset_of(picture, options);
  if (!dataset) return {.why_not = dataset.error()};
  std::vector<std::string> overdue;
  ReadOptions rateless = reads::narrowed_to({}, options);
  const Records& records = *picture.records;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const Sensor& sensor = *(*dataset)->find(records.sensor[row]);
    if (sensor.timing.rate == 0) rateless.sensors->push_back(sensor.id);
    if (!sensor.retired && is_stale(sensor, records.stamp[row], picture.at))
      overdue.push_back(sensor.name);
  }
  if ((*dataset)->archive || rateless.sensors->empty()) return {std::move(overdue)};
  GapNotice notice = find_gap_notice(reader, picture.at - Duration(1), picture.at, rateless);
  if (notice.sensors)
    notice.sensors->insert(notice.sensors->begin(), overdue.begin(), overdue.end());
  return notice;
}

}  // namespace freezeframe
