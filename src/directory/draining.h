// Moves replicas off drained nodes, by ordinary replacements.
#pragma once

#include <functional>

#include "directory/health.h"

namespace freezeframe::directory {

using FactsByNode = std::map<NodeId, NodeFacts>;  // Of the nodes that could take a replica now.

bool is_on_a_drained_node(const Catalog& catalog, const Group& group);

// The next move for such a group, or why there can be none now.
Result<Group::Replacement> plan_drain(const Catalog& catalog, const Group& group,
                                      const GroupStatus& status, const FactsByNode& nodes);

// A group with its next move as its replacement, if one should begin now. It fails if none can,
// and none is under way.
Result<std::optional<Group>> next_drain_step(
    const Catalog& catalog, const FactsByNode& nodes,
    const std::function<const GroupStatus&(GroupId)>& status_of);

}  // namespace freezeframe::directory
