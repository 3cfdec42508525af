// I6. An empty or damaged disk may have taken part in a forced recovery, and forgotten it. So it
// is no witness that its peers' roster still stands until it has asked the cluster's other nodes.
#pragma once

#include "group/peer_table.h"
#include "wire/message.h"

namespace freezeframe::protocol {

class Canvass {
 public:
  // `cluster` has every node, and must outlive this.
  Canvass(const ReplicaState& state, const PeerTable& peers, const Nodes& cluster)
      : state_(state), peers_(peers), cluster_(cluster), round_{raw(state.incarnation)} {}

  void overhear(NodeId from, const Message& message, Now now);
  Uptime on_turn(Now now);

  bool is_complete() const;
  void tell(Report& report) const;
  void describe(ReplicaStatus& status, Now now) const;

 private:
  using Answers = std::map<NodeId, CanvassAnswer>;

  void on_answer(NodeId from, const ReplicaStatus& status);
  bool is_needed(Now now) const;
  Nodes silent_in(const Answers& answers) const;
  Nodes unconfirmed() const;
  Term latest_branch() const;
  Term least_term_of_peers(Now now) const;

  const ReplicaState& state_;
  const PeerTable& peers_;
  const Nodes& cluster_;

  Life life_{};  // Of the peers that wait.
  Uptime needed_until_ = long_ago;
  Uptime ask_at_ = long_ago;
  Nonce round_;
  Answers this_round_;
  Answers last_round_;
  std::map<NodeId, Term> branches_;
};

}  // namespace freezeframe::protocol
