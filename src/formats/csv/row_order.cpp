#include "formats/csv/row_order.h"

#include <algorithm>
#include <numeric>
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

const RepeatedTime* repeat_of(std::span<const RepeatedTime> repeated, std::uint32_t row) {
  const auto found = std::ranges::lower_bound(repeated, row, {}, &RepeatedTime::row);
  return found != repeated.end() && found->row == row ? &*found : nullptr;
}

const RepeatedTime* settle_in(std::span<SensorTime> times, std::span<const std::uint32_t> rows,
                              std::span<const RepeatedTime> repeated) {
  const Rows ordered = oldest_first(times, rows);
  std::vector<SensorTime> own;
  std::vector<const RepeatedTime*> doubts;
  for (const std::uint32_t row : ordered) {
    own.push_back(times[row]);
    doubts.push_back(repeat_of(repeated, row));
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

// A row of that hour that is so far out of the order of all that it may be in the wrong pass.
const RepeatedTime* find_misplaced(std::span<const SensorTime> times, const Rows& all,
                                   std::span<const RepeatedTime> repeated) {
  const Rows ordered = oldest_first(times, all);
  for (std::size_t i = 1; i < ordered.size(); ++i) {
    for (const std::uint32_t row : {ordered[i - 1], ordered[i]}) {
      const RepeatedTime* doubt = repeat_of(repeated, row);
      if (doubt != nullptr && 2 * (times[ordered[i - 1]] - times[ordered[i]]) >= doubt->repeat)
        return doubt;
    }
  }
  return nullptr;
}

// A sensor's rows prove their places if they are in both passes, or in neither. Any other's were
// placed by the nearest row.
bool is_proved(std::span<const SensorTime> times, std::span<const SensorTime> as_read,
               std::span<const std::uint32_t> rows, std::span<const RepeatedTime> repeated) {
  const auto has_pass = [&](bool second) {
    return std::ranges::any_of(rows, [&](std::uint32_t row) {
      return repeat_of(repeated, row) != nullptr && (times[row] != as_read[row]) == second;
    });
  };
  return has_pass(false) == has_pass(true);
}

}  // namespace

bool are_interleaved(RowsOfSensors sensors) {
  return std::ranges::any_of(
      sensors, [](auto rows) { return rows.back() - rows.front() + 1 != rows.size(); });
}

const RepeatedTime* settle_repeated_times(std::span<SensorTime> times, RowsOfSensors sensors,
                                          std::span<const RepeatedTime> repeated) {
  if (repeated.empty()) return nullptr;
  const std::vector<SensorTime> as_read(times.begin(), times.end());
  const RepeatedTime* doubt = nullptr;
  bool proved = true;
  for (const auto rows : sensors) {
    if (doubt == nullptr) doubt = settle_in(times, rows, repeated);
    proved = proved && doubt == nullptr && is_proved(times, as_read, rows, repeated);
  }
  if (proved || !are_interleaved(sensors)) return doubt;

  Rows all(times.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<SensorTime> by_file = as_read;
  if (settle_in(by_file, all, repeated) == nullptr &&
      (std::ranges::is_sorted(by_file) || std::ranges::is_sorted(by_file, std::greater()))) {
    std::ranges::copy(by_file, times.begin());
    return nullptr;
  }
  return doubt != nullptr ? doubt : find_misplaced(times, all, repeated);
}

}  // namespace freezeframe::formats
