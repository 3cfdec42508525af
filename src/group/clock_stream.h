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

// P10. Whatever one replica holds of the clock stream may become a new writer's floor. So it is not
// raised while a writer asks for a stream, in case the term is held up by an outage that this
// replica has yet to notice.
class AskingWriter {
 public:
  void on_open(const ReplicaState& state, const Open& open, Uptime now);
  bool waits(const ReplicaState& state, Uptime now) const;

 private:
  Term term_;
  Uptime first_asked_at_ = long_ago;
  Uptime asked_at_ = long_ago;
};

}  // namespace freezeframe::protocol
