#include "formats/iec61850/stated_second.h"

#include <algorithm>
#include <utility>

namespace freezeframe::formats::iec61850 {
namespace {

using namespace std::chrono_literals;

// A unit may renew refrTm this much before or after it is due.
constexpr Duration renewal_slack = 50ms;

// The first time, from `from` on, that has the fraction of a second of `like`.
SensorTime first_from(SensorTime from, SensorTime like) {
  return like + std::chrono::ceil<std::chrono::seconds>(from - like);
}

}  // namespace

std::optional<SensorTime> StatedSecond::time_of(const Heard& sample) {
  if (sample.renewed_every > 1s + renewal_slack) return std::nullopt;
  const Duration slack = std::max(renewal_slack, (1s - sample.renewed_every) / 2);
  // A refrTm that is cut to whole seconds is never later than its sample.
  const bool is_cut = slack == renewal_slack && sample.refreshed.time_since_epoch() % 1s == 0s;
  const SensorTime earliest = sample.refreshed - (is_cut ? 0s : slack);
  const SensorTime latest = sample.refreshed + sample.renewed_every + slack;
  const SensorTime first = first_from(earliest, sample.nearest);
  const SensorTime continued = first_from(time_ - renewal_slack, sample.nearest);
  const bool is_renewed = std::exchange(refreshed_, sample.refreshed) != sample.refreshed;
  if (!is_renewed) {
    // Only a loss or a delay of nearly a second could hide that the count has started again.
    time_ = std::max(first, continued);
    is_overdue_ = is_overdue_ || time_ > latest;
    return is_overdue_ ? std::nullopt : std::optional(time_);
  }
  // Near a renewal, two seconds may fit. A delay cannot mislead if the count goes straight on.
  const bool takes_later = first + 1s <= latest && sample.nearest > first &&
                           (continued != first || first > time_ + renewal_slack);
  is_overdue_ = false;
  return time_ = first + (takes_later ? 1s : 0s);
}

}  // namespace freezeframe::formats::iec61850
