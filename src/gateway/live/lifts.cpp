#include "gateway/live/lifts.h"

namespace freezeframe::gateway {

Stamp Lifts::last_through(Instant base) const {
  const auto newer = by_base_.upper_bound(base);
  return newer == by_base_.begin() ? Stamp{beginning_of_time} : std::prev(newer)->second;
}

std::optional<Lift> Lifts::last() const {
  if (by_base_.empty()) return std::nullopt;
  return Lift{by_base_.rbegin()->first, by_base_.rbegin()->second};
}

std::vector<Lift> Lifts::past(Instant instant) const {
  std::vector<Lift> open;
  for (const auto& [base, stamp] : by_base_) {
    if (stamp.instant > instant) open.push_back({base, stamp});
  }
  return open;
}

void Lifts::add(const Lift& lift) {
  if (last_through(lift.base) >= lift.stamp) return;
  auto next = by_base_.lower_bound(lift.base);
  while (next != by_base_.end() && next->second <= lift.stamp) next = by_base_.erase(next);
  const Instant instant = lift.stamp.instant;
  if (next != by_base_.end() && next->second.instant == instant) return;
  if (next != by_base_.begin() && std::prev(next)->second.instant == instant)
    by_base_.erase(std::prev(next));
  by_base_.emplace_hint(next, lift.base, lift.stamp);
}

void Lifts::forget_through(Instant seal) {
  while (!by_base_.empty() && by_base_.begin()->second.instant <= seal)
    by_base_.erase(by_base_.begin());
}

}  // namespace freezeframe::gateway
