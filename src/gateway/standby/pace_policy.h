// Decides when a standby should replace a writer whose machine keeps stalling, or whose link cannot
// carry its batches.
//
// It tries that seldom, since it may do no better. For stalls it must be far steadier, and have
// been so when it last wrote. And its own records must come in time. See
// journal/a-pause-is-no-death.md.
#pragma once

#include <map>
#include <optional>

#include "base/fading.h"
#include "freezeframe/records.h"

namespace freezeframe::gateway {

class PacePolicy {
 public:
  // A writer tells its standby of stalls from this much a second on.
  static constexpr Duration stalls_told_from = 40ms;

  // This gateway has begun to stand by. Stalls are as in `Stalls::per_second`.
  void begin(Duration own_stalls, Uptime now);
  void on_writers_stalls(Duration stalls, Uptime now);

  // By one replica: how much longer the writer's last batch took to reach it than this gateway's
  // round trip did, and how old the writer's delivered seal is.
  void on_writers_delay(Duration delay, Duration seal_age, Uptime now);

  // One of that sensor's records came here after its lateness. `rate` is zero if it has none.
  void on_late_record(SensorId sensor, double rate, Uptime now);

  bool is_due_for_stalls(Duration own_stalls, Uptime now) const;
  bool is_due_for_its_link(Uptime now) const;

  // It asks for the group for one of those reasons; and it has taken over, for whatever reason.
  void on_asked(Uptime now) { asked_at_ = now; }
  void end(Uptime now);

 private:
  // While every replica shows a long delay.
  struct Queue {
    Uptime since;
    Uptime seen_at;
    Duration least_age{};
    Duration age{};
  };

  std::optional<Queue> queue_;
  Uptime asked_at_ = long_ago;
  Uptime tried_at_ = long_ago;
  Fading former_stalls_{30s};
  Duration writers_stalls_{};
  Uptime told_at_ = long_ago;
  std::map<SensorId, Uptime> late_until_;  // Each late record puts its sensor's further off.
  Uptime barred_until_ = never;
};

}  // namespace freezeframe::gateway
