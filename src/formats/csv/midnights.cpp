#include "formats/csv/midnights.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/fail.h"

namespace freezeframe::formats {
namespace {

using namespace std::chrono_literals;
using Rows = std::span<const std::uint32_t>;

// A step that is longer than this is a shorter one the other way, through midnight.
constexpr Duration half_a_day = 12h;

// How much later than the others a sensor's rows may plausibly end.
constexpr Duration overhang = 1h;

class Counter {
 public:
  Counter(std::span<const SensorTime> times, std::span<const Rows> sensors)
      : times_(times), sensors_(sensors), all_(times.size()), days_(times.size()) {
    std::iota(all_.begin(), all_.end(), 0);
    for (const Rows rows : sensors) rises_ += count_rises(rows);
    if (rises_ == 0) rises_ = count_rises(all_);
  }

  std::optional<std::vector<int>> count() && {
    if (!has_long_step(all_) && extent_of(all_).length() <= half_a_day) return std::move(days_);
    if (rises_ == 0 && !std::ranges::is_sorted(times_)) return std::nullopt;
    if (follow(all_) && (!passes_midnight(all_) || is_one_sequence())) return std::move(days_);
    std::ranges::fill(days_, 0);
    for (const Rows rows : sensors_) {
      if (!follow(rows) && has_long_step(rows)) return std::nullopt;
    }
    return sensors_agree() ? std::optional(std::move(days_)) : std::nullopt;
  }

 private:
  struct Extent {
    SensorTime first = SensorTime::max();
    SensorTime last = SensorTime::min();

    Duration length() const { return last - first; }
  };

  Duration step_to(Rows rows, std::size_t nth) const {
    return times_[rows[nth]] - times_[rows[nth - 1]];
  }

  // Less the falls.
  std::int64_t count_rises(Rows rows) const {
    std::int64_t rises = 0;
    for (std::size_t nth = 1; nth < rows.size(); ++nth) {
      const Duration step = step_to(rows, nth);
      if (step != 0s && std::chrono::abs(step) <= half_a_day) rises += step > 0s ? 1 : -1;
    }
    return rises;
  }

  bool has_long_step(Rows rows) const {
    for (std::size_t nth = 1; nth < rows.size(); ++nth) {
      if (std::chrono::abs(step_to(rows, nth)) > half_a_day) return true;
    }
    return false;
  }

  // Sets their days, if they are in order but for passing midnight.
  bool follow(Rows rows) {
    const auto row = [&](std::size_t nth) {
      return rows[rises_ < 0 ? rows.size() - 1 - nth : nth];
    };
    std::vector<int> days{0};
    for (std::size_t nth = 1; nth < rows.size(); ++nth) {
      const Duration fall = times_[row(nth - 1)] - times_[row(nth)];
      if (fall > 0s && fall <= half_a_day) return false;
      days.push_back(days.back() + (fall > 0s ? 1 : 0));
    }
    for (std::size_t nth = 0; nth < rows.size(); ++nth) days_[row(nth)] = days[nth];
    return true;
  }

  bool passes_midnight(Rows rows) const { return days_[rows.front()] != days_[rows.back()]; }

  Extent extent_of(Rows rows) const {
    Extent extent;
    for (const std::uint32_t row : rows) {
      const SensorTime time = times_[row] + days_[row] * 24h;
      extent = {std::min(extent.first, time), std::max(extent.last, time)};
    }
    return extent;
  }

  // In a file that has one sensor after another, a fall may be where the next one starts.
  bool is_one_sequence() const {
    const auto is_scattered = [](Rows rows) { return rows.back() - rows.front() >= rows.size(); };
    return sensors_.size() == 1 || std::ranges::any_of(sensors_, is_scattered) ||
           extent_of(all_).length() <= half_a_day;
  }

  // Each has been taken to start on the first day. Would none fit in as well on the next?
  bool sensors_agree() const {
    const SensorTime end = extent_of(all_).last;
    const bool any_passes =
        std::ranges::any_of(sensors_, [&](Rows rows) { return passes_midnight(rows); });
    std::vector<Extent> extents;
    for (const Rows rows : sensors_) extents.push_back(extent_of(rows));
    std::ranges::sort(extents, {}, &Extent::first);
    SensorTime reached = extents.front().first;
    for (const Extent& extent : extents) {
      if (extent.first - reached > half_a_day) return false;
      if (any_passes && extent.last + 24h <= end + overhang) return false;
      reached = std::max(reached, extent.last);
    }
    return true;
  }

  std::span<const SensorTime> times_;
  std::span<const Rows> sensors_;
  std::vector<std::uint32_t> all_;
  std::vector<int> days_;
  std::int64_t rises_ = 0;  // Below zero, the newest row comes first.
};

}  // namespace

Result<std::vector<int>> count_midnights(std::span<const SensorTime> times,
                                         std::span<const Rows> sensors) {
  if (auto days = Counter(times, sensors).count()) return std::move(*days);
  return fail(ErrorCode::invalid,
              "its times have no dates, and the order of the rows does not show which are past "
              "midnight: put them in order of time, or add a column of dates");
}

}  // namespace freezeframe::formats
