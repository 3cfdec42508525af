// Moves replicas, one step at a time, until each group's copies are as far apart as the running
// nodes allow. A step is an ordinary replacement, so the group has three copies throughout.
//
// Each step either makes a group less crowded, or leaves it no more crowded and relieves a node
// that an earlier step doubled up. So the steps come to an end. Two groups swap nodes in two steps:
// the first doubles up on a node of the second, which then takes the node that the first has left.
#pragma once

#include <functional>

#include "directory/draining.h"
#include "directory/node_watch.h"
#include "directory/topology.h"

namespace freezeframe::directory {

// The size of the group's largest replica, if all three have caught up.
std::optional<std::uint64_t> size_if_well(const Group& group, const GroupStatus& status);

bool has_room_for(std::uint64_t size, const NodeFacts& node);

// Chooses steps for one catalogue, in which it takes each replacement under way as done.
class SpreadPlanner {
 public:
  SpreadPlanner(const Catalog& catalog, const std::set<NodeId>& usable);

  const Topology& topology() const { return topology_; }

  // Whether the usable nodes could make a better roster.
  bool is_crowded(GroupId group) const { return crowds_.contains(group); }

  // The groups for which there may be a step, the most urgent first.
  std::vector<GroupId> groups_to_mend() const;

  // The best step to a usable node that `has_room`, if any is worth taking.
  std::optional<Group::Replacement> step_for(const Group& group,
                                             const std::function<bool(NodeId)>& has_room) const;

  // Whether it doubles up only for the sake of racks, on a node that no swap will relieve.
  bool is_last_resort(const Group& group, const Group::Replacement& step) const;

 private:
  using Counts = std::map<NodeId, std::size_t>;

  bool is_doubled_up(const Group& group, NodeId node) const;
  bool is_worth_it(const Group& group, const Group::Replacement& step, const Crowding& before,
                   const Crowding& after) const;

  const Catalog& catalog_;
  Topology topology_;
  std::set<NodeId> usable_;
  std::optional<Crowding> least_;
  // The replicas of each class of a live dataset.
  std::map<std::pair<std::string, std::string>, Counts> of_class_;
  Counts live_;  // Of all those.
  Counts all_;
  std::size_t live_max_ = 0;
  std::map<GroupId, Crowd> crowds_;
  std::set<NodeId> in_a_crowd_;  // In a live group, so they may soon be free.
};

// Decides when to take a step.
class Spreader {
 public:
  // The size of a group's replicas, if it is fit to take a step.
  using SizeIfIdle = std::function<std::optional<std::uint64_t>(const Group&)>;

  // A group with its next step as its replacement, if one should begin now.
  std::optional<Group> next_step(const Catalog& catalog, const NodeWatch& nodes,
                                 const SizeIfIdle& size_if_idle, Now now);

  // The running nodes, but for those that are being left alone.
  FactsByNode ready_nodes(const Catalog& catalog, const NodeWatch& nodes, Now now);

  // A replacement by this node was given up. It is left alone for longer each time.
  void on_given_up(NodeId joining, Now now);

 private:
  struct Rest {
    Duration length{};
    Uptime until = long_ago;
  };

  std::set<NodeId> usable_nodes(const Catalog& catalog, const NodeWatch& nodes, Now now);

  std::map<NodeId, Rest> rests_;
  std::set<GroupId> passed_over_;  // So that groups that cannot move do not hide the others.
};

// The groups that are more crowded than the catalogue's nodes allow.
std::vector<CrowdedGroups> count_crowded(const Catalog& catalog, const std::set<NodeId>& running);

}  // namespace freezeframe::directory
