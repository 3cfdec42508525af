// Chooses the nodes that take the places of replicas. When a rack is lost, hundreds of groups need
// one at once, so the cluster is surveyed once for all of them.
#pragma once

#include "directory/health.h"
#include "directory/node_choice.h"

namespace freezeframe::directory {

class ReplacementPlanner {
 public:
  // It is right for this version of the catalogue, and for the replacements that it is told of.
  ReplacementPlanner(const Catalog& catalog, const std::set<NodeId>& running, RoomForACopy room);

  void fit_to(GroupId group, const GroupStatus& status) { room_.fit_to(group, status); }

  // As `choose_replacement`, for the copy that it was last fitted to.
  Result<NodeId> choose(const Catalog& catalog, const Group& group, NodeId leaving,
                        const std::set<NodeId>& shunned = {}) const;

  // That copy's replacement is to begin, so later choices allow for it.
  void note_begun(const Catalog& catalog, const Group& group);

 private:
  NodeChooser chooser_;
  std::vector<NodeId> usable_;  // Sorted. They run, and are not drained.
  std::vector<NodeId> spares_;  // Sorted. Those of them that have no live replica.
  std::map<NodeId, NodeId> successors_;
  RoomForACopy room_;
};

}  // namespace freezeframe::directory
