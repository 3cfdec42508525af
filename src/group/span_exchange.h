// E4, E5 and R3: replicas may keep different spans of the history. This says which of them a
// replica fetches, which a newcomer must have, and when one that has left may erase its own.
#pragma once

#include "group/peer_table.h"

namespace freezeframe::protocol {

// E5. Whether that replica, which may be this one, may lack a span that it should first fetch.
bool may_lack_a_span(const ReplicaState& state, const PeerTable& peers, NodeId node,
                     const Config& config, Now now);

// E6. Fails unless a read that lacks just these spans here may be called expired.
Result<> check_has_expired(const ReplicaState& state, const PeerTable& peers,
                           const std::vector<Hold>& missing, Now now);

class SpanExchange {
 public:
  SpanExchange(const ReplicaState& state, const PeerTable& peers) : state_(state), peers_(peers) {}

  // Of a replica that has left. It counts for nothing else.
  void on_leavers_hello(NodeId from, const Hello& hello, Now now);

  void on_turn(Now now);

  // R3. Whether all that this replica keeps is also on one of the roster that it has left, and none
  // of those has history to fetch.
  bool has_handed_over() const;

 private:
  struct Leaver {
    Hello hello;
    Uptime heard_at;
  };

  bool fetch_a_span(Now now);
  bool prepare_to_hand_over(Now now);

  const ReplicaState& state_;
  const PeerTable& peers_;
  std::map<NodeId, Leaver> leavers_;
  Uptime look_at_ = long_ago;
  bool copying_ = false;
  std::size_t copies_ = 0;  // Peers take turns, since the files of one may be damaged.
};

}  // namespace freezeframe::protocol
