#include "gateway/standby/pace_policy.h"

namespace freezeframe::gateway {
namespace {

constexpr int times_steadier = 4;

// The writer's word comes every 100 ms, by each replica in turn.
constexpr Duration word_lasts = 350ms;

// It listens for this long first. A sensor is then on time unless one record in so many is late,
// as a repeat may be.
constexpr Duration listen_for = 1s;
constexpr double records_per_late_one = 100;
constexpr Duration barred_for_max = 10min;

}  // namespace

void PacePolicy::begin(Duration own_stalls, Uptime now) {
  former_stalls_.raise_to(own_stalls, now.time_since_epoch());
  told_at_ = long_ago;
  late_until_.clear();
  barred_until_ = now + listen_for;
}

void PacePolicy::on_writers_stalls(Duration stalls, Uptime now) {
  writers_stalls_ = stalls;
  told_at_ = now;
}

void PacePolicy::on_late_record(SensorId sensor, double rate, Uptime now) {
  const std::chrono::duration<double> share(rate > 0 ? records_per_late_one / rate : HUGE_VAL);
  const auto step = std::chrono::duration_cast<Duration>(
      std::min<std::chrono::duration<double>>(share, barred_for_max));
  Uptime& until = late_until_.try_emplace(sensor, now).first->second;
  until = std::min(std::max(until, now), now + 2 * listen_for) + step;
  barred_until_ = std::max(barred_until_, until - listen_for);
}

bool PacePolicy::is_due(Duration own_stalls, Uptime now) const {
  if (now >= told_at_ + word_lasts || now < barred_until_) return false;
  const Duration own = std::max(own_stalls, former_stalls_.at(now.time_since_epoch()));
  return writers_stalls_ >= std::max(stalls_told_from, times_steadier * own);
}

}  // namespace freezeframe::gateway
