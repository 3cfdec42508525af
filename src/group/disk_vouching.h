// S4 and S5: vouching for the disk of a peer that has stopped cleanly, or whose process crashed.
#pragma once

#include <map>

#include "group/state.h"

namespace freezeframe::protocol {

// S5. What a trusted replica keeps outside its disk, for its next incarnation.
struct CrashNote {
  static constexpr std::size_t covers_max = 32;

  GroupId group{};
  Life life{};
  Name writer;
  Pledges pledges;
  // Peers of its accepted config without which no term could verify another incarnation.
  Names witnesses;
  // Its writer's forerunners, and the later incarnations that found it and were never trusted.
  std::vector<Incarnation> covers;
  bool may_be_forced = false;  // I6. One of those was told to trust disks.
  Nodes replicas;              // Of its accepted config.
  Nodes leaving;               // Those of the witnesses for which it `lasts_one_term`.
};

class DiskVouching {
 public:
  explicit DiskVouching(const ReplicaState& state) : state_(state) {}

  void on_farewell(NodeId from, const Farewell& farewell);
  void on_hello(NodeId from, const Hello& hello);
  void on_wedge(const Wedge& wedge);  // This replica's own too.

 private:
  struct Kept {
    Term accepted;  // The latest in any of its pledges. Earlier ones are void.
    std::optional<Farewell> farewell;
    // The incarnation that has been given each one's pledges. It may have gone further.
    std::map<Incarnation, Incarnation> heirs;
  };

  // False if they are void.
  bool take_note_of(NodeId node, const Pledges& pledges);
  bool is_heir_by_farewell(NodeId node, Incarnation incarnation);
  bool is_heir_by_note(NodeId node, const Farewell& note, Incarnation incarnation);

  bool has_lapsed(const Farewell& farewell) const;

  // Whether a term since `farewell` may have verified another incarnation than it covers, or the
  // heir.
  bool may_have_been_succeeded(NodeId node, const Farewell& farewell, Incarnation heir);

  const ReplicaState& state_;
  std::map<NodeId, Kept> kept_;
  // The highest term that has named each of a node's latest incarnations.
  std::map<NodeId, std::map<Incarnation, Term>> named_;
};

}  // namespace freezeframe::protocol
