#include "check/truth.h"

#include <algorithm>

#include "wire/records_encoding.h"
#include "world/world.h"

namespace freezeframe::sim {
namespace {

std::string show_row(const Records& records, std::size_t row) {
  if (row >= records.size()) return "nothing";
  return fmt::format("{} at {}", show(records[row].key), show(records.stamp[row]));
}

}  // namespace

std::string show(const Key& key) {
  return fmt::format("{}/{}/{}", raw(key.sensor), key.session, key.seq);
}

void Truth::add(GroupId group, const BatchContent& delivered) {
  const auto keep = [&](const Record& record, Verdict verdict) {
    records_.push_back(record);
    return Entry{group, static_cast<std::uint32_t>(records_.size() - 1), verdict};
  };
  for (std::size_t row = 0; row < delivered.saved.size(); ++row) {
    const Entry entry = keep(delivered.saved[row], Verdict::saved);
    const Key key = delivered.saved[row].key;
    REQUIRE(verdicts_.emplace(key, entry).second, "P4: {} is saved, but already had a verdict",
            show(key));
    saved_[position_of(delivered.saved, row)] = entry;
  }
  for (std::size_t row = 0; row < delivered.rejected.size(); ++row) {
    const Record record = delivered.rejected[row];
    verdicts_.emplace(record.key, keep(record, delivered.reasons[row]));
  }
  if (on_added) on_added(delivered);
}

const Truth::Entry* Truth::find(const Key& key) const {
  const auto found = verdicts_.find(key);
  return found != verdicts_.end() ? &found->second : nullptr;
}

Records Truth::range(std::optional<GroupId> group, Instant from, Instant to,
                     const Selection& sensors) const {
  std::vector<std::uint32_t> rows;
  for (auto it = saved_.lower_bound({{from + 1ns}}); it != saved_.end(); ++it) {
    const auto& [position, entry] = *it;
    if (position.stamp.instant > to) break;
    if (group && entry.group != *group) continue;
    if (sensors && !std::ranges::binary_search(*sensors, position.key.sensor)) continue;
    rows.push_back(entry.row);
  }
  Records found;
  found.append(records_, rows);
  return found;
}

Records Truth::picture(std::optional<GroupId> group, Instant at, const Selection& sensors) const {
  return latest_of_each_sensor(range(group, beginning_of_time, at, sensors));
}

Records decoded(const SharedBytes& bytes) {
  Records records;
  REQUIRE(decode_records(bytes.span(), records), "an answer does not decode");
  return records;
}

Records latest_of_each_sensor(const Records& all) {
  std::map<SensorId, std::size_t> latest;
  for (std::size_t row = 0; row < all.size(); ++row) {
    std::size_t& best = latest.try_emplace(all.sensor[row], row).first->second;
    if (all.rank(row) > all.rank(best)) best = row;
  }
  Records found;
  for (const auto& [sensor, row] : latest) found.push_back(all[row]);
  return found;
}

void require_same(const Records& got, const Records& expected, const std::string& what) {
  if (encoded(got) == encoded(expected)) return;
  std::size_t row = 0;
  while (row < std::min(got.size(), expected.size()) &&
         position_of(got, row) == position_of(expected, row)) {
    ++row;
  }
  stop_with(fmt::format("P3/P4: {} is wrong: {} records for {}; row {} is {}, and should be {}",
                        what, got.size(), expected.size(), row, show_row(got, row),
                        show_row(expected, row)));
}

}  // namespace freezeframe::sim
