#include "import/rows_by_time.h"

#include <algorithm>
#include <numeric>

#include "wire/amendment_keys.h"

namespace freezeframe {
namespace {

using formats::Recording;

bool is_leap(const Recording& recording, std::size_t row) {
  return (recording.flags_of(row) & flag::leap_second) != 0;
}

auto order_in(const Recording& recording) {
  return [&](std::uint32_t row) {
    return std::tuple(recording.times[row], is_leap(recording, row), row);
  };
}

// Only of recordings whose stamps are their times can the first and last rows tell.
bool ends_before(const Recording& one, const Recording& other, Duration margin) {
  return one.stamps.empty() && other.stamps.empty() &&
         one.stamp_of(one.size() - 1) + margin < other.stamp_of(0);
}

// A time that one file cuts and another rounds up differs by the whole microsecond.
Duration rounding_of(const Recording& recording) {
  Duration rounding = same_report_within + Duration(1);
  for (std::size_t row = 1; row < recording.size(); ++row) {
    const Duration step = std::chrono::abs(recording.times[row] - recording.times[row - 1]);
    if (step > Duration()) rounding = std::min(rounding, (step + Duration(1)) / 2);
  }
  return rounding;
}

}  // namespace

RowsByTime::RowsByTime(const Recording& recording)
    : recording_(&recording), rows_(recording.size()), rounding_(rounding_of(recording)) {
  std::iota(rows_.begin(), rows_.end(), 0);
  for (const SensorTime time : recording.times) {
    while (time.time_since_epoch() % unit_ != Duration()) unit_ /= 10;
  }
  if (!std::ranges::is_sorted(rows_, {}, order_in(recording)))
    std::ranges::sort(rows_, {}, order_in(recording));
}

std::span<const std::uint32_t> RowsByTime::near(SensorTime time, Duration within) const {
  const auto time_of = [this](std::uint32_t row) { return recording_->times[row]; };
  return {std::ranges::upper_bound(rows_, time - within, {}, time_of),
          std::ranges::lower_bound(rows_, time + within, {}, time_of)};
}

boost::container::small_vector<std::uint32_t, 4> RowsByTime::of_report(
    SensorTime time, std::uint32_t flags, ByteSpan values, Duration within, Duration rounding,
    bool is_series) const {
  boost::container::small_vector<std::uint32_t, 4> rows;
  const auto is_alone = [&](SensorTime own, Duration radius) {
    const auto around = near(own, radius);
    return recording_->times[around.front()] == recording_->times[around.back()];
  };
  for (const std::uint32_t row : near(time, within)) {
    const Duration apart = std::chrono::abs(recording_->times[row] - time);
    const auto is_its_row = [&] {
      return near(time, apart).empty() &&
             (std::ranges::equal(recording_->values_of(row), values) ||
              (is_series && is_alone(recording_->times[row], std::min(2 * apart, within))));
    };
    if (apart >= rounding && !is_its_row()) continue;
    if (is_leap(*recording_, row) == ((flags & flag::leap_second) != 0)) rows.push_back(row);
  }
  return rows;
}

bool RowsByTime::may_meet(const Recording& other, Duration within) const {
  within = std::max(within, same_report_within);
  return !ends_before(*recording_, other, within) && !ends_before(other, *recording_, within);
}

Duration RowsByTime::rounding() const { return std::max(rounding_, same_report_within); }

Duration RowsByTime::rounding_beside(const Recording& other) const {
  return std::min(rounding_, rounding_of(other));
}

Duration RowsByTime::room_around(std::uint32_t row) const {
  const SensorTime time = recording_->times[row];
  const auto [first, end] = std::ranges::equal_range(
      rows_, time, {}, [this](std::uint32_t each) { return recording_->times[each]; });
  return std::min(first != rows_.begin() ? time - recording_->times[first[-1]] : Duration::max(),
                  end != rows_.end() ? recording_->times[*end] - time : Duration::max());
}

std::size_t RowsByTime::sharing_before(std::uint32_t row) const {
  const auto order = order_in(*recording_);
  auto first = order(row);
  std::get<std::uint32_t>(first) = 0;
  return std::ranges::lower_bound(rows_, order(row), {}, order) -
         std::ranges::lower_bound(rows_, first, {}, order);
}

std::vector<std::pair<std::uint32_t, std::uint32_t>> RowsByTime::shared_with(
    const Recording& other) const {
  std::vector<std::pair<std::uint32_t, std::uint32_t>> pairs;
  if (!may_meet(other, {})) return pairs;
  const Duration rounding = rounding_beside(other);
  std::vector<bool> paired(rows_.size());
  for (std::uint32_t row = 0; row < other.size(); ++row) {
    for (const std::uint32_t own : near(other.times[row], rounding)) {
      if (paired[own] || is_leap(*recording_, own) != is_leap(other, row)) continue;
      paired[own] = true;
      pairs.emplace_back(row, own);
      break;
    }
  }
  return pairs;
}

}  // namespace freezeframe
