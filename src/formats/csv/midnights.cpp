#include "formats/csv/midnights.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "base/fail.h"
#include "formats/csv/row_order.h"

namespace freezeframe::formats {
namespace {

using namespace std::chrono_literals;
using Rows = std::span<const std::uint32_t>;

// A step that is longer than this is a shorter one the other way, through midnight.
constexpr Duration half_a_day = 12h;

// How much later than the others a sensor's rows may plausibly end.
constexpr Duration overhang = 1h;

// Rows may be this far out of order. Any further, and there may have been a quiet night between.
constexpr Duration disorder_max = 1h;

class Counter {
 public:
  Counter(std::span<const SensorTime> times, std::span<const Rows> sensors)
      : times_(times), sensors_(sensors), all_(times.size()), days_(times.size()) {
    std::iota(all_.begin(), all_.end(), 0);
  }

  std::optional<std::vector<int>> count() && {
    const auto is_long = [&](Rows rows) { return has_long_step(rows); };
    const auto may_hide_night = [&](Rows rows) { return has_far_step_back(rows); };
    if (std::ranges::is_sorted(times_)) return std::move(days_);
    if (!is_long(all_) && std::ranges::none_of(sensors_, is_long)) {
      const bool in_doubt = std::ranges::any_of(sensors_, may_hide_night) ||
                            (are_interleaved(sensors_) && may_hide_night(all_));
      return in_doubt ? std::nullopt : std::optional(std::move(days_));
    }
    if (!find_direction()) return std::nullopt;
    const bool is_in_order = follow(all_);
    if (is_in_order && (!passes_midnight(all_) || extent_of(all_).length() <= half_a_day))
      return std::move(days_);

    // A fall may also be where the next sensor's rows start, so each one's own order must tell.
    std::vector<int> by_file = std::exchange(days_, std::vector<int>(days_.size()));
    const int last_day = std::ranges::max(by_file);
    bool each_is_in_order = true;
    for (const Rows rows : sensors_) {
      each_is_in_order &= follow(rows) || (!is_long(rows) && !may_hide_night(rows));
      const auto agrees = [&](std::uint32_t row) { return days_[row] == by_file[row]; };
      if (is_in_order && std::ranges::all_of(rows, agrees) &&
          std::max(days_[rows.front()], days_[rows.back()]) == last_day)
        return by_file;
    }
    // The order of a log in which they take turns says otherwise.
    if (is_in_order && are_interleaved(sensors_) && days_ != by_file) return std::nullopt;
    return each_is_in_order && sensors_agree() ? std::optional(std::move(days_)) : std::nullopt;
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

  bool find_direction() {
    std::int64_t own = 0;
    for (const Rows rows : sensors_) own += count_rises(rows);
    const std::int64_t all = count_rises(all_);
    newest_first_ = own + all < 0;
    return own + all != 0 && ((own < 0) == (all < 0) || own == 0 || all == 0);
  }

  bool has_long_step(Rows rows) const {
    for (std::size_t nth = 1; nth < rows.size(); ++nth) {
      if (std::chrono::abs(step_to(rows, nth)) > half_a_day) return true;
    }
    return false;
  }

  // Against the way that most go, or either way if they go both ways equally.
  bool has_far_step_back(Rows rows) const {
    const std::int64_t rises = count_rises(rows);
    for (std::size_t nth = 1; nth < rows.size(); ++nth) {
      const Duration step = step_to(rows, nth);
      if ((rises >= 0 && -step > disorder_max) || (rises <= 0 && step > disorder_max)) return true;
    }
    return false;
  }

  // Sets their days, if they are in order but for passing midnight.
  bool follow(Rows rows) {
    const auto row = [&](std::size_t nth) {
      return rows[newest_first_ ? rows.size() - 1 - nth : nth];
    };
    std::vector<int> days{0};
    bool may_step_back = false;
    for (std::size_t nth = 1; nth < rows.size(); ++nth) {
      const Duration fall = times_[row(nth - 1)] - times_[row(nth)];
      if (fall > 0s && fall <= half_a_day) return false;
      days.push_back(days.back() + (fall > 0s ? 1 : 0));
      may_step_back |= -fall > half_a_day;
    }
    if (may_step_back && days.back() > 0) return false;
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

  // Each has been taken to start on the first day. Do all then have an instant in common, and would
  // none fit in as well on the next?
  bool sensors_agree() const {
    const SensorTime end = extent_of(all_).last;
    const bool any_passes =
        std::ranges::any_of(sensors_, [&](Rows rows) { return passes_midnight(rows); });
    Extent common{SensorTime::min(), SensorTime::max()};
    for (const Rows rows : sensors_) {
      const Extent own = extent_of(rows);
      if (any_passes && own.last + 24h <= end + overhang) return false;
      common = {std::max(common.first, own.first), std::min(common.last, own.last)};
    }
    return common.first <= common.last;
  }

  std::span<const SensorTime> times_;
  std::span<const Rows> sensors_;
  std::vector<std::uint32_t> all_;
  std::vector<int> days_;
  bool newest_first_ = false;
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
