// I1 to I3: keeps a replica apart from any other life of its cluster or its dataset.
#pragma once

#include "group/terms.h"
#include "wire/message.h"

namespace freezeframe::protocol {

class Lives {
 public:
  Lives(ReplicaState& state, Terms& terms) : state_(state), terms_(terms) {}

  // Whether the message is of this replica's life. One that is not must have no effect.
  bool admits(Peer from, const Message& message, Now now);

  // Takes note of the life that an admitted message shows. It may write the vote.
  void learn(Peer from, const Message& message);

  // Its data is to be set aside. If that has no life, one peer's word shows that it is old.
  bool disowned() const {
    return disowned_by_.size() >= (is_known(state_.vote.origin.life) ? 2 : 1);
  }

  // For `status`. Empty unless it has lately refused a peer, or been refused.
  std::string trouble(Now now) const;

 private:
  bool is_foreign(Peer from, Life life) const;
  void refuse(NodeId node, Life life, const Hello& hello, Now now);

  ReplicaState& state_;
  Terms& terms_;
  Nodes disowned_by_;
  std::map<NodeId, Uptime> refused_at_;
};

}  // namespace freezeframe::protocol
