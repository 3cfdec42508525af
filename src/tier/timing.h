// Every delay of the tier. None affects what an answer holds, or whether a file may go (P9).
#pragma once

#include "base/host.h"

namespace freezeframe::tier {

// Tests and the simulator shorten them.
struct Timing {
  // Between two rounds of a replica, or of the directory. Each lists the manifests once. A record
  // is in a cut after one `snapshot_every` and up to six of these.
  Duration round_pause = 2s;
  // Every group takes a snapshot as its frontier passes a multiple of this.
  Duration snapshot_every = 10s;
  // What an operator drops or shortens can be restored for this long.
  Duration grace = 7 * 24h;
  // Each replica reads all its objects back within this, if the tier is quick enough.
  Duration audit_pass_max = 30 * 24h;
  // Unless it would have to read more bytes a second than this, which is what a busy group writes.
  // The replicas then share the objects out, and past that a pass takes longer.
  double audit_rate_max = 8e6;

  // Each replica leaves a task to the one before it in the roster for this long.
  Duration stagger() const { return 2 * round_pause; }
  // A replica that has restarted is a keeper again sooner than this.
  Duration doubt_after() const { return 3 * stagger(); }
  // Work that has waited this long is an alert.
  Duration overdue() const { return 6 * snapshot_every; }
  // An object that keeps failing is tried at least this often.
  Duration retry_pause_max() const { return 10 * overdue(); }
  // Each replica reads one of its objects back at least this often.
  Duration audit_every() const { return snapshot_every; }
};

}  // namespace freezeframe::tier
