// The clock stream keeps the frontier of a live group moving while it has no writer. Its batch n
// is empty and sealed at floor + n ms, so each replica can raise it by itself. It is synced,
// delivered and cut like any other stream, so no replica ever serves by its own clock alone.
#pragma once

#include "group/peer_table.h"

namespace freezeframe::protocol {

// Raises the stream if it is open. `wanted` is the least instant that a reader waits for, and
// `now` is a vouched one.
Uptime raise_clock_stream(const ReplicaState& state, const PeerTable& peers, Instant wanted,
                          bool has_heard_writers, Now now);

}  // namespace freezeframe::protocol
