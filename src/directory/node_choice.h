// Which node best joins a roster.
#pragma once

#include "directory/topology.h"

namespace freezeframe::directory {

// Making one costs a look at every node and group, so keep it for a series of choices.
class NodeChooser {
 public:
  explicit NodeChooser(const Catalog& catalog);

  // The candidate that is furthest from `others`. Among those that are as far, it takes the
  // `preferred`, and then those with the fewest replicas.
  std::optional<NodeId> best_to_join(const Catalog& catalog, std::span<const NodeId> candidates,
                                     const std::set<NodeId>& preferred, const Nodes& others) const;

  void count_replica_on(NodeId node) { ++replicas_[node]; }

  const Topology& topology() const { return topology_; }

 private:
  Topology topology_;
  std::map<NodeId, std::size_t> replicas_;
};

}  // namespace freezeframe::directory
