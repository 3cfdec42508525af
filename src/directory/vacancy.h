// When a replica loses its vote to a newcomer, and when it gets its place back.
#pragma once

#include "base/host.h"
#include "directory/health.h"

namespace freezeframe::directory {

// How long a replica of the group may be dead before a newcomer takes its vote. The rest of the
// catalogue's `replace_after` governs only the copy of the history.
Duration vote_wait(const Catalog& catalog, const Group& group);

// V8. Both of its peers have left it out for most of a minute, though it is up.
bool is_limping(const GroupStatus& status, NodeId node);

// For how long both of its peers have not heard it. This outlives a change of the directory's
// writer.
Duration unheard_by_peers(const GroupStatus& status, NodeId node);

// The place of a node that fell silent, and may only be rebooting. The group's replicas are told of
// it, and tell the next writer.
class Vacancy {
 public:
  // It will have been away for `replace_after` once `left` has passed.
  Vacancy(const VacantPlace& place, Now now)
      : filled_{place.away, place.filled_by}, until_(now.steady + place.left) {}

  VacantPlace place(Now now) const;
  NodeId away() const { return filled_.leaving; }
  void on_status(NodeId from, const ReplicaStatus& status);

  // Returns whether the node may still take its place back: until its time is up, and then for as
  // long as the newcomer lacks history that the node probably has.
  bool review(const Group& group, const GroupStatus& status, Now now);

  // For how long that replica need not fetch the history.
  Duration history_can_wait(NodeId node, Now now) const;

  // The replacement that undoes the first, once that is due and safe.
  std::optional<Group::Replacement> way_back(const Catalog& catalog, const Group& group,
                                             const GroupStatus& status) const;

 private:
  Group::Replacement filled_;
  Uptime until_;
  bool is_back_ = false;
  bool history_is_needed_ = false;  // Another replica has failed since.
};

}  // namespace freezeframe::directory
