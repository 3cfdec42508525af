// What the replicas say of themselves, and what may safely be done about it.
#pragma once

#include <set>

#include "wire/directory_messages.h"
#include "wire/group_messages.h"

namespace freezeframe {

// A replica that did not answer in time is left out.
using GroupStatus = std::map<NodeId, ReplicaStatus>;
using ClusterStatus = std::map<GroupId, GroupStatus>;

// Whether it has caught up since it started, so that its config is a committed one.
bool is_verified(const ReplicaStatus& replica);

// Makes a replica that is of another life than the catalogue's count as one that has failed.
void discount_if_foreign(ReplicaStatus& replica, Life life);

// The same for each. And a disk of a branch that was abandoned does not count as intact.
void discount_strangers(GroupStatus& status, Life life);

// The verified replica with the latest epoch. Null if there is none.
const ReplicaStatus* best_informed(const GroupStatus& status);

// The highest that any verified replica gives. A frontier is final, whoever knows it.
Instant frontier_of(const GroupStatus& status);

// The roster, and any node that is joining it.
Nodes replicas_of(const Group& group);

// V8. It is up, but a peer has left it out for most of the last ten seconds.
bool is_lagging(const GroupStatus& status, NodeId node);

// S6. The operator's word for any dataset is about the disks, and so holds for the directory too.
bool directory_trusts_disks(const Catalog& catalog);

// "group 7", or "the directory".
std::string describe_group(GroupId group);

// Fails with `unsafe` unless the group can do without `leaving` while a newcomer copies.
Result<> check_can_replace(const Group& group, const GroupStatus& status, NodeId leaving);

struct RoomForACopy {
  std::uint64_t size = 0;
  std::map<NodeId, std::uint64_t> free_bytes;  // A node that does not say counts as having room.
  std::uint64_t least = 0;  // With less free, the replica would be full from the start.

  void fit_to(GroupId group, const GroupStatus& status);
  void deduct(NodeId node, std::uint64_t bytes);  // That it has yet to get of another copy.
  bool fits(NodeId node) const;
  bool is_ample(NodeId node) const;  // As a drain needs.
};

std::uint64_t size_of_a_copy(const GroupStatus& status);

// A node to take the place of `leaving`, from those that are `running`: the spare that is furthest
// from the rest of the roster, or the node that takes its other replicas if that is as far. A node
// in use is taken only where each of those would put two copies on one host; or, on a
// third host, if no spare can take the copy.
// Nodes with room to spare come first, and one that the copy would not fit is never taken.
Result<NodeId> choose_replacement(const Catalog& catalog, const Group& group, NodeId leaving,
                                  const std::set<NodeId>& running, const RoomForACopy& room = {});

// Those of its roster that it has not heard lately; and whether that is all its peers.
Nodes unheard_by(const ReplicaStatus& replica);
bool is_cut_off(const ReplicaStatus& replica);

// Its replicas cannot be moved meanwhile.
Result<> check_not_restoring(const Catalog& catalog, const Group& group);

// A newcomer copies nothing that is in the tier. If it cannot reach that, further moves like its
// own would leave no replica that can read the history.
Result<> check_stayers_reach_the_tier(const GroupStatus& status, NodeId leaving,
                                      const Nodes& stayers);

// Of a node that gives this version. Empty before release 0.8.0, which ranks beneath every level.
std::optional<FeatureLevel> level_of(std::string_view version);

// The highest that any of these replicas' configs has.
FeatureLevel level_reached(const GroupStatus& status);

// `unsafe` if a node that has answered lacks that level.
Result<> check_have_level(FeatureLevel level, const GroupStatus& status);

}  // namespace freezeframe
