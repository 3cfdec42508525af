#include "gateway/clock/arrival_times.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// Any turn may have taken this long. Longer ones are remembered.
constexpr Duration short_turn = 10ms;
constexpr std::size_t long_turns_max = 1024;

// Uptime may gain one part in this many on the clock.
constexpr int drift_parts = 5000;

}  // namespace

void ArrivalTimes::on_reading(Uptime now, Instant clock, std::uint64_t offered) {
  if (read_at_ != never) {
    const Duration turn = now - read_at_;
    if (clock + short_turn < clock_ + turn) set_back_at_ = now;
    if (offered != offered_ && turn > short_turn) long_turns_.push_back({read_at_, now});
  }
  if (long_turns_.size() > long_turns_max) {
    long_turns_[1].from = long_turns_[0].from;
    long_turns_.pop_front();
  }
  read_at_ = now;
  clock_ = clock;
  offered_ = offered;
}

Instant ArrivalTimes::clock_by(Uptime noted) const {
  // Counting back across a leap second, or another step back, would give too early a time.
  if (noted < set_back_at_ || noted + short_turn >= read_at_) return clock_;
  Uptime taken_by = noted + short_turn;
  const auto after = std::ranges::upper_bound(long_turns_, taken_by, {}, &LongTurn::from);
  if (after != long_turns_.begin()) taken_by = std::max(taken_by, std::prev(after)->to);
  const Duration age = read_at_ - taken_by;
  return clock_ - age + age / drift_parts;
}

}  // namespace freezeframe::gateway
