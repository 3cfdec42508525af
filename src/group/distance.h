// V6: how far away a replica's peers in other sites are.
#pragma once

#include <map>

#include "group/state.h"

namespace freezeframe::protocol {

// Only the operator's labels make a peer far. Within a site, a slow link is a fault, and must not
// teach the group to wait.
class Distance {
 public:
  explicit Distance(const ReplicaState& state) : state_(state) {}

  void set_time(Now now) { now_ = now.steady; }
  void on_hello(NodeId from, const Hello& hello, Now now);
  void tell(NodeId node, Hello& hello) const;

  // To the furthest of the roster. Zero if all are in this site.
  Duration round_trip() const;

 private:
  struct Link {
    UptimeEcho last;
    Uptime heard_at;
    // Queues only add to a round trip, so it is the least of this window and the one before.
    std::optional<Duration> least;
    std::optional<Duration> least_before;
    Uptime window_ends = long_ago;
  };

  const ReplicaState& state_;
  std::map<NodeId, Link> links_;
  Uptime now_;
};

}  // namespace freezeframe::protocol
