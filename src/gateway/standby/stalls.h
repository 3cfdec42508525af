// How much its machine keeps a gateway from running. It goes by how late the gateway wakes, so
// neither its own work nor a slow group counts.
#pragma once

#include "base/fading.h"

namespace freezeframe::gateway {

class Stalls {
 public:
  // At the start and at the end of each turn. Shorter stalls are no reason for a takeover.
  void on_woken(Uptime now, Duration noticed_from) {
    if (now > due_ && now - due_ > noticed_from)
      lost_.add(std::min(now - due_, counted_max), now.time_since_epoch());
  }
  void on_sleep(Uptime now, Uptime due) { due_ = due > now ? due : never; }

  // Of each second, lately.
  Duration per_second(Uptime now) const { return lost_.at(now.time_since_epoch()) / 2; }

 private:
  static constexpr Duration counted_max = 25ms;  // One long pause makes no slow machine.

  Uptime due_ = never;
  Fading lost_{1386ms};  // At a steady rate it then holds two seconds' worth.
};

}  // namespace freezeframe::gateway
