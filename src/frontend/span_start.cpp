#include "frontend/span_start.h"

#include <algorithm>
#include <set>

#include "base/fail.h"
#include "base/host.h"
#include "client/read_options.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

template <class T>
bool has_expired(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::expired;
}

Result<std::set<SensorId>> sensors_at(Reader& reader, Instant at, const ReadOptions& options) {
  std::set<SensorId> sensors;
  TRY(reader.range(at - 1ns, at, options, [&](const Records& page) -> Result<> {
    sensors.insert(page.sensor.begin(), page.sensor.end());
    return {};
  }));
  return sensors;
}

// Whether one of the selected sensors has no earlier record that can still be read.
bool begins_a_history(Reader& reader, Instant at, const ReadOptions& options) {
  const Result<Picture> before = reader.at(at - 1ns, options);
  if (!before) return has_expired(before);
  if (before->records->size() < options.sensors->size()) return true;
  return has_expired(sensors_at(reader, std::ranges::min(before->records->stamp), options));
}

}  // namespace

Result<Instant> start_to_export(Reader& reader, Instant from, Instant to, ReadOptions options) {
  if (!reader.dataset()->archive || from <= beginning_of_time || from > to) return from;
  options.sensors = TRY(reader.catalog_at(to, options)).sensors;  // By their names at the end.
  options.filter = {};
  options.channels.clear();
  options.derive.clear();
  if (options.sensors->empty()) return from;
  const std::set<SensorId> there = TRY(sensors_at(reader, from, options));
  options.sensors.emplace(there.begin(), there.end());
  if (there.empty()) return from;
  return TRY(reader.at(from - 1ns, options)).records->size() < there.size() ? from - 1ns : from;
}

std::vector<SensorId> find_sensors_cut_at_start(Reader& reader, Instant from, ReadOptions options) {
  if (!std::exchange(options.derive, {}).empty()) options.channels.clear();
  options.allows_unmatched = true;  // The names may have been others at the start.
  const Result<Picture> picture = reader.at(from, options);
  if (!picture || from <= beginning_of_time) return {};
  options = reads::narrowed_to({}, std::move(options));
  std::vector<SensorId>& those = *options.sensors;
  const Records& records = *picture->records;
  for (std::size_t row = 0; row < records.size(); ++row) {
    if (records.stamp[row] == from) those.push_back(records.sensor[row]);
  }
  if (those.empty() || reader.dataset()->archive || begins_a_history(reader, from, options))
    return those;
  return {};
}

std::string find_start_notice(Reader& reader, Instant from, const ReadOptions& options) {
  return start_notice(reader, from, find_sensors_cut_at_start(reader, from, options), options);
}

std::string start_notice(Reader& reader, Instant from, std::vector<SensorId> cut,
                         const ReadOptions& options) {
  const std::size_t count = cut.size();
  if (count == 0) return "";
  const ReadOptions those = reads::narrowed_to(std::move(cut), options);
  return fmt::format("{} a record exactly at the start, which is left out; {}",
                     count == 1 ? "1 sensor has" : fmt::format("{} sensors have", count),
                     has_expired(sensors_at(reader, from, those))
                         ? "only `at` still shows it"
                         : fmt::format("start at {} to include it", format_instant(from - 1ns)));
}

}  // namespace freezeframe
