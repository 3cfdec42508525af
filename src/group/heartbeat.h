// When a replica does what it repeats while nothing is wrong.
//
// Waking a process costs more than any of that work. So it all falls due at the same instants, and
// then waits a little for a turn that a batch has caused anyway.
#pragma once

#include "group/timing.h"

namespace freezeframe::protocol {

struct Heartbeat {
  Uptime due;
  Uptime overdue;  // Worth a turn of its own. It is within `timing::heartbeat` of the last.

  static Heartbeat after(Uptime last, GroupId group) {
    constexpr Duration period = timing::heartbeat - timing::heartbeat_slack;
    // Groups that share a machine take turns.
    const Duration phase = raw(group) * 7ms;
    const Duration past = (last.time_since_epoch() + phase) % period;
    const Uptime due = last - past + (past < 0ns ? 0ns : period);
    return {due, due + timing::heartbeat_slack};
  }
};

}  // namespace freezeframe::protocol
