// Decides when a standby should replace a writer whose machine keeps stalling.
//
// It must be far steadier itself, and was so too when it last wrote, so that the two do not take
// turns. And its own records must come in time. See journal/a-pause-is-no-death.md.
#pragma once

#include <map>

#include "base/fading.h"
#include "freezeframe/records.h"

namespace freezeframe::gateway {

class PacePolicy {
 public:
  // A writer tells its standby of stalls from this much a second on.
  static constexpr Duration stalls_told_from = 40ms;

  // This gateway has begun to stand by. Both of these are as in `Stalls::per_second`.
  void begin(Duration own_stalls, Uptime now);
  void on_writers_stalls(Duration stalls, Uptime now);

  // One of that sensor's records came here after its lateness. `rate` is zero if it has none.
  void on_late_record(SensorId sensor, double rate, Uptime now);

  bool is_due(Duration own_stalls, Uptime now) const;

 private:
  Fading former_stalls_{30s};
  Duration writers_stalls_{};
  Uptime told_at_ = long_ago;
  std::map<SensorId, Uptime> late_until_;  // Each late record puts its sensor's further off.
  Uptime barred_until_ = never;
};

}  // namespace freezeframe::gateway
