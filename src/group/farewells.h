// S4: what peers that stopped cleanly have left with this replica.
#pragma once

#include <map>

#include "group/state.h"

namespace freezeframe::protocol {

class Farewells {
 public:
  explicit Farewells(const ReplicaState& state) : state_(state) {}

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

  // Of the terms that have named one node: the highest, and the highest for another incarnation.
  struct Named {
    Incarnation incarnation{};
    Term in;
    Term another_in;
  };

  bool is_heir(NodeId node, Incarnation incarnation);

  const ReplicaState& state_;
  std::map<NodeId, Kept> kept_;
  std::map<NodeId, Named> named_;
};

}  // namespace freezeframe::protocol
