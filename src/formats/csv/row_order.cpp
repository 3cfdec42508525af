#include "formats/csv/row_order.h"

#include <algorithm>
#include <optional>

namespace freezeframe::formats {
namespace {

using namespace std::chrono_literals;
using Rows = std::vector<std::uint32_t>;

Rows oldest_first(std::span<const SensorTime> times, std::span<const std::uint32_t> rows) {
  std::int64_t rises = 0;
  for (std::size_t i = 1; i < rows.size(); ++i) {
    const Duration step = times[rows[i]] - times[rows[i - 1]];
    rises += step > 0s ? 1 : step < 0s ? -1 : 0;
  }
  return rises >= 0 ? Rows(rows.begin(), rows.end()) : Rows(rows.rbegin(), rows.rend());
}

// Where the second pass starts among `times`, of which [first, last) are in the repeated hour.
std::optional<std::size_t> find_turn(std::span<const SensorTime> times, std::size_t first,
                                     std::size_t last, Duration repeat) {
  const bool has_before = first > 0;
  const bool has_after = last < times.size();
  if ((has_before && times[first - 1] > times[first]) ||
      (has_after && times[last] < times[last - 1] + repeat))
    return std::nullopt;
  std::vector<std::size_t> falls;
  for (std::size_t i = first + 1; i < last; ++i) {
    if (times[i] < times[i - 1]) falls.push_back(i);
  }
  if (falls.size() == 1) {
    // A small fall is two rows out of order, unless the rows are that far apart anyway.
    const std::size_t turn = falls[0];
    const bool large = 2 * (times[turn - 1] - times[turn]) >= repeat;
    return large ? std::optional(turn) : std::nullopt;
  }
  if (!falls.empty()) return std::nullopt;
  // With a row an hour, the time repeats and never falls.
  if (last - first == 2 && times[first] == times[first + 1] &&
      (has_before ? times[first] - times[first - 1] == repeat
                  : has_after && times[last] - times[first] == 2 * repeat))
    return first + 1;
  // The file ends or starts in that hour, and the row next to it shows in which pass.
  if (has_before && !has_after && 2 * (times[first] - times[first - 1]) <= repeat) return last;
  if (has_after && !has_before && 2 * (times[last] - times[last - 1] - repeat) <= repeat)
    return first;
  return std::nullopt;
}

}  // namespace

const RepeatedTime* settle_repeated_times(std::span<SensorTime> times,
                                          std::span<const std::uint32_t> rows,
                                          std::span<const RepeatedTime> repeated) {
  const Rows ordered = oldest_first(times, rows);
  std::vector<SensorTime> own;
  std::vector<const RepeatedTime*> doubts;
  for (const std::uint32_t row : ordered) {
    const auto found = std::ranges::lower_bound(repeated, row, {}, &RepeatedTime::row);
    own.push_back(times[row]);
    doubts.push_back(found != repeated.end() && found->row == row ? &*found : nullptr);
  }
  for (std::size_t first = 0, last = 0; first < own.size(); first = std::max(last, first + 1)) {
    if (doubts[first] == nullptr) continue;
    for (last = first; last < own.size() && doubts[last] != nullptr;) ++last;
    const auto turn = find_turn(own, first, last, doubts[first]->repeat);
    if (!turn) return doubts[first];
    for (std::size_t i = *turn; i < last; ++i) times[ordered[i]] += doubts[i]->repeat;
  }
  return nullptr;
}

}  // namespace freezeframe::formats
