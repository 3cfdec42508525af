#include "gateway/standby/pace_policy.h"

namespace freezeframe::gateway {
namespace {

constexpr int times_steadier = 4;

// The writer's word comes every 100 ms, by each replica in turn.
constexpr Duration word_lasts = 350ms;

// A link is too narrow if batches queue on it for a while, and the seal falls further behind. One
// that is only long, or is draining after an outage, keeps its writer.
constexpr Duration queued_from = 25ms;
constexpr Duration queue_watched_for = 200ms;
constexpr Duration fallen_behind_by = 50ms;

// Its own link may be no wider, or it may be the nodes that are slow to read. And the other may
// take the group back for hearing more.
constexpr Duration link_tried_every = 10s;
constexpr Duration stalls_tried_every = 10min;
constexpr Duration takeover_takes_max = 2s;

// It listens for this long first. A sensor is then on time unless one record in so many is late,
// as a repeat may be.
constexpr Duration listen_for = 1s;
constexpr double records_per_late_one = 100;
constexpr Duration barred_for_max = 10min;

}  // namespace

void PacePolicy::begin(Duration own_stalls, Uptime now) {
  queue_.reset();
  former_stalls_.raise_to(own_stalls, now.time_since_epoch());
  told_at_ = long_ago;
  late_until_.clear();
  barred_until_ = now + listen_for;
}

void PacePolicy::end(Uptime now) {
  if (now < asked_at_ + takeover_takes_max) tried_at_ = now;
}

void PacePolicy::on_writers_stalls(Duration stalls, Uptime now) {
  writers_stalls_ = stalls;
  told_at_ = now;
}

void PacePolicy::on_writers_delay(Duration delay, Duration seal_age, Uptime now) {
  if (delay < queued_from) return queue_.reset();
  if (!queue_ || now >= queue_->seen_at + word_lasts) queue_ = {now, now, seal_age};
  queue_ = {queue_->since, now, std::min(queue_->least_age, seal_age), seal_age};
}

void PacePolicy::on_late_record(SensorId sensor, double rate, Uptime now) {
  const std::chrono::duration<double> share(rate > 0 ? records_per_late_one / rate : HUGE_VAL);
  const auto step = std::chrono::duration_cast<Duration>(
      std::min<std::chrono::duration<double>>(share, barred_for_max));
  Uptime& until = late_until_.try_emplace(sensor, now).first->second;
  until = std::min(std::max(until, now), now + 2 * listen_for) + step;
  barred_until_ = std::max(barred_until_, until - listen_for);
}

bool PacePolicy::is_due_for_its_link(Uptime now) const {
  return queue_ && now < queue_->seen_at + word_lasts &&
         queue_->seen_at >= queue_->since + queue_watched_for &&
         queue_->age >= queue_->least_age + fallen_behind_by &&
         now >= std::max(barred_until_, tried_at_ + link_tried_every);
}

bool PacePolicy::is_due_for_stalls(Duration own_stalls, Uptime now) const {
  if (now >= told_at_ + word_lasts || now < std::max(barred_until_, tried_at_ + stalls_tried_every))
    return false;
  const Duration own = std::max(own_stalls, former_stalls_.at(now.time_since_epoch()));
  return writers_stalls_ >= std::max(stalls_told_from, times_steadier * own);
}

}  // namespace freezeframe::gateway
