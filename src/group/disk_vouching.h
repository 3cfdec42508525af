// S4 and S5: vouching for the disk of a peer that has stopped cleanly, or whose process crashed.
#pragma once

#include <map>

#include "group/state.h"

namespace freezeframe::protocol {

// S5. What a trusted replica keeps outside its disk, for its next incarnation.
struct CrashNote {
  GroupId group{};
  Life life{};
  Name writer;
  Pledges pledges;
  // Peers of its accepted config without which no term could verify another incarnation.
  Names witnesses;
};

class DiskVouching {
 public:
  explicit DiskVouching(const ReplicaState& state) : state_(state) {}

  void on_farewell(NodeId from, const Farewell& farewell);
  void on_hello(NodeId from, const Hello& hello);
  void on_wedge(const Wedge& wedge);  // This replica's own too.

 private:
  struct Kept {
    Pledges pledges;
    // The first of the leaver's that this replica heard of afterwards. It may have gone further.
    std::optional<Incarnation> heir;
    Incarnation leaver{};
  };

  bool is_heir(NodeId node, Incarnation incarnation);

  // Whether a term since `farewell` may have verified another incarnation than these two.
  bool may_have_been_succeeded(NodeId node, const Farewell& farewell, Incarnation heir);

  const ReplicaState& state_;
  std::map<NodeId, Kept> kept_;
  // The highest term that has named each of a node's latest incarnations.
  std::map<NodeId, std::map<Incarnation, Term>> named_;
};

}  // namespace freezeframe::protocol
