// What a replica can do for its group now. Whatever promises that a group can spare a replica, or
// takes one away, goes by this.
#pragma once

#include "directory/health.h"
#include "log/spans.h"

namespace freezeframe::directory {

struct Ability {
  bool votes = false;       // It has caught up, has room, keeps up and hears its peers.
  bool keeps_time = false;  // Otherwise its clock would hold back the frontier of two replicas.
  // The history:
  bool answers = false;
  bool has_fetched = false;  // E7
  bool lacks_tier = false;   // It has evicted files, and cannot read them back.
  storage::Spans deleted;    // Though the holds or the retention would now keep them.
  storage::Spans held;

  bool works() const { return votes && keeps_time; }
};

Ability ability_of(const GroupStatus& status, NodeId node);

using Abilities = std::map<NodeId, Ability>;
Abilities abilities_of(const GroupStatus& status, std::span<const NodeId> nodes);

// History that a group could not give without some of its replicas.
struct Shortfall {
  enum class Cause { unfetched, tier, deleted };

  Cause cause{};
  Hold span;  // Only if it is `deleted`.
};

std::optional<Shortfall> shortfall_without(const Abilities& replicas, const Nodes& leavers);

}  // namespace freezeframe::directory
