#include "directory/draining.h"

#include <algorithm>

#include "base/check.h"
#include "base/fail.h"
#include "directory/placement.h"
#include "directory/spreading.h"

namespace freezeframe::directory {
namespace {

// Each copies a whole history beside the live load, at 130 MB/s. Other replacements count too.
constexpr std::size_t moves_at_once = 16;

}  // namespace

bool is_on_a_drained_node(const Catalog& catalog, const Group& group) {
  return std::ranges::any_of(replicas_of(group),
                             [&](NodeId node) { return catalog.drained.contains(node); });
}

Result<Group::Replacement> plan_drain(const Catalog& catalog, const Group& group,
                                      const GroupStatus& status, const FactsByNode& nodes) {
  Nodes leavers;
  Nodes stayers;
  for (const NodeId node : group.roster)
    (catalog.drained.contains(node) ? leavers : stayers).push_back(node);
  CHECK(!leavers.empty(), "only a group on a drained node is moved");
  // One that is out goes first, since the group could not spare another.
  const NodeId leaving = std::ranges::min(leavers, {}, [&](NodeId node) {
    return status.contains(node) && is_verified(status.at(node));
  });
  TRY(check_not_restoring(catalog, group));
  TRY(check_can_replace(group, status, leaving));
  TRY(check_stayers_reach_the_tier(status, leaving, stayers));

  const std::uint64_t size = size_of_a_copy(status);
  std::set<NodeId> candidates;
  for (const auto& [node, facts] : nodes) {
    if (!catalog.drained.contains(node) && std::ranges::count(group.roster, node) == 0 &&
        !facts.stands_aside && has_room_for(size, facts)) {
      candidates.insert(node);
    }
  }
  // A group that takes no records is no reason to use a spare.
  const std::set<NodeId> preferred =
      is_live(catalog, group) ? spares_of(catalog) : nodes_in_use(catalog);
  if (const std::optional<NodeId> joining = choose_node(catalog, candidates, stayers, preferred))
    return Group::Replacement{leaving, *joining, Group::Replacement::Cause::drain};
  return fail(ErrorCode::unsafe,
              "without node {}, {} would be short of a copy, because no other node can take it. "
              "Such a node must be running, have room, and not be drained or emptied by `replace` "
              "since it started",
              raw(leaving), describe_group(group.id));
}

Result<std::optional<Group>> next_drain_step(
    const Catalog& catalog, const FactsByNode& nodes,
    const std::function<const GroupStatus&(GroupId)>& status_of) {
  if (catalog.drained.empty() || catalog.restoring != 0) return std::nullopt;
  std::multiset<NodeId> copying;
  for (const auto& [id, group] : catalog.groups) {
    if (!group.replacement) continue;
    copying.insert(group.replacement->joining);
    if (!catalog.drained.contains(group.replacement->joining)) continue;
    Group given_up = group;
    given_up.replacement.reset();
    return given_up;
  }
  if (copying.size() >= moves_at_once) return std::nullopt;
  std::optional<Error> obstacle;
  for (const auto& [id, group] : catalog.groups) {
    if (group.replacement || group.state == Group::State::forming ||
        !is_on_a_drained_node(catalog, group)) {
      continue;
    }
    const Result<Group::Replacement> move = plan_drain(catalog, group, status_of(id), nodes);
    if (!move) {
      obstacle = move.error();
      continue;
    }
    // Planning is costly, and a thousand archives may be waiting for the same few nodes.
    if (copying.contains(move->joining)) break;
    RARE_PATH("directory: a replica leaves a drained node");
    Group moving = group;
    moving.replacement = *move;
    return moving;
  }
  if (obstacle && copying.empty()) return fail(*obstacle);
  return std::nullopt;
}

}  // namespace freezeframe::directory
