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

std::string show(const Revision& revision) {
  return revision ? ", at revision " + show(*revision) : "";
}

void Truth::add(GroupId group, StreamId stream, Instant logged, const BatchContent& delivered) {
  const auto keep = [&](const Record& record, Verdict verdict) {
    records_.push_back(record);
    if (verdict != Verdict::saved) records_.flags.back() |= flag::late;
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
    const Logged entry{logged, stream, keep(record, delivered.reasons[row])};
    Entry& verdict = verdicts_.emplace(record.key, entry.entry).first->second;
    Logged& first = first_logged_.try_emplace({record.key, group}, entry).first->second;
    if (std::tie(logged, stream) < std::tie(first.at, first.stream)) first = entry;
    if (verdict.verdict == Verdict::saved) continue;
    REQUIRE(verdict.group == group, "{} is logged in two groups", show(record.key));
    const Logged& before = first_logged_.at({record.key, verdict.group});
    verdict =
        std::tie(first.at, group) < std::tie(before.at, verdict.group) ? first.entry : before.entry;
  }
  for (const SensorNote& note : delivered.notes) {
    if (!note.move) continue;
    const Records latest = picture({}, end_of_time, std::vector{note.sensor});
    moves_.push_back(
        {note.sensor, group, note.move->group,
         std::max(note.move->after, latest.empty() ? beginning_of_time : latest.stamp[0])});
  }
  if (on_added) on_added(delivered);
}

const Truth::Entry* Truth::find(const Key& key) const {
  const auto found = verdicts_.find(key);
  return found != verdicts_.end() ? &found->second : nullptr;
}

Records Truth::range(std::optional<GroupId> group, Instant from, Instant to,
                     const Selection& sensors, Revision revision) const {
  std::vector<std::uint32_t> rows;
  const auto offer = [&](const Entry& entry) {
    if (group && entry.group != *group) return;
    if (sensors && !std::ranges::binary_search(*sensors, records_.sensor[entry.row])) return;
    rows.push_back(entry.row);
  };
  for (auto it = saved_.lower_bound({{from + 1ns}}); it != saved_.end(); ++it) {
    if (it->first.stamp.instant > to) break;
    offer(it->second);
  }
  if (revision) {
    for (const auto& [key, logged] : first_logged_) {
      const Instant base = records_.stamp[logged.entry.row];
      const bool shown = logged.at <= *revision && logged.entry.verdict != Verdict::future;
      if (shown && from < base && base <= to) offer(logged.entry);
    }
    std::ranges::sort(rows, {}, [this](std::uint32_t row) { return position_of(records_, row); });
  }
  Records found;
  found.append(records_, rows);
  return found;
}

Records Truth::picture(std::optional<GroupId> group, Instant at, const Selection& sensors,
                       Revision revision) const {
  return latest_of_each_sensor(range(group, beginning_of_time, at, sensors, revision));
}

Records Truth::range_of_class(const std::set<GroupId>& groups, Instant from, Instant to,
                              const Selection& sensors) const {
  const Records all = range({}, from, to, sensors);
  Records found;
  for (std::size_t row = 0; row < all.size(); ++row) {
    if (groups.contains(find(all[row].key)->group)) found.push_back(all[row]);
  }
  return found;
}

Records Truth::picture_of_class(const std::set<GroupId>& groups, Instant at,
                                const Selection& sensors) const {
  const Records latest =
      latest_of_each_sensor(range_of_class(groups, beginning_of_time, at, sensors));
  Records found;
  for (std::size_t row = 0; row < latest.size(); ++row) {
    const auto has_taken_it = [&](const Move& move) {
      return move.sensor == latest.sensor[row] && groups.contains(move.from) &&
             !groups.contains(move.to) && latest.stamp[row] <= move.through && move.through < at;
    };
    if (std::ranges::none_of(moves_, has_taken_it)) found.push_back(latest[row]);
  }
  return found;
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
