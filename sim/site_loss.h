// A forced recovery (I8), and then the return of the roster that it gave up (I6).
#pragma once

#include "cluster.h"

namespace freezeframe::sim {

class SiteLoss {
 public:
  // Takes an image of every node's disk. The cluster has one group, and at least six nodes.
  explicit SiteLoss(Cluster& cluster);

  // Two replicas go down, and stand-ins take their places. False if no moment was fit for that.
  // If the survivor `may_be_stale`, it has been cut off for a while, and so lacks saved records.
  bool force_a_recovery(bool may_be_stale);

  // A newcomer takes a dead replica's vote, and is the survivor before it has the history. The
  // three then return, and the group must take that back. False if no moment was fit for that.
  bool force_on_a_newcomer();

  // One replica falls behind. A second dies, and the third comes back with an old or empty disk, or
  // with its own. The operator trusts those two, and the dead one returns afterwards.
  void force_with_a_majority();

  // The survivor forgets, and the other two return, while any of the other nodes may be down.
  void bring_the_site_back();

  // Starts every node.
  void heal();

 private:
  const Config& latest() { return cluster_.checker(GroupId{0}).latest(); }
  bool replicas_are_level();
  void trust(const Nodes& nodes, const std::vector<Amend::Replace>& stand_ins);
  void choose_survivor();
  void leave_survivor_behind();
  void await_roster(const Nodes& roster);

  Cluster& cluster_;
  World& world_;
  std::map<NodeId, std::vector<Drive::Image>> images_;
  Nodes site_;  // The survivor is last.
};

}  // namespace freezeframe::sim
