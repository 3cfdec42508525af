#include "directory/replacements.h"

#include <algorithm>

#include "base/fail.h"
#include "directory/placement.h"

namespace freezeframe::directory {

ReplacementPlanner::ReplacementPlanner(const Catalog& catalog, const std::set<NodeId>& running,
                                       RoomForACopy room)
    : chooser_(catalog), successors_(catalog.successors), room_(std::move(room)) {
  std::ranges::set_difference(running, catalog.drained, std::back_inserter(usable_));
  std::ranges::set_intersection(usable_, spares_of(catalog), std::back_inserter(spares_));
}

Result<NodeId> ReplacementPlanner::choose(const Catalog& catalog, const Group& group,
                                          NodeId leaving, const std::set<NodeId>& shunned) const {
  const auto is_barred = [&](NodeId node) {
    return shunned.contains(node) || std::ranges::count(group.roster, node) != 0;
  };
  const auto is_ample = [&](NodeId node) { return room_.is_ample(node); };
  std::vector<NodeId> spares = spares_;
  std::set<NodeId> successor;
  if (const auto found = successors_.find(leaving); found != successors_.end()) {
    const NodeId node = *successor.insert(found->second).first;
    if (std::ranges::binary_search(usable_, node) && !std::ranges::binary_search(spares, node))
      spares.insert(std::ranges::upper_bound(spares, node), node);
  }
  std::erase_if(spares, is_barred);
  const bool any_runs = !spares.empty();
  // A spare like the nodes of a well filled cluster has no more room than they have.
  const bool is_tight = std::ranges::none_of(spares, is_ample);
  std::erase_if(spares,
                [&](NodeId node) { return is_tight ? !room_.fits(node) : !is_ample(node); });
  Nodes staying;
  std::ranges::remove_copy(group.roster, std::back_inserter(staying), leaving);
  const auto on_its_host = [&](NodeId node) {
    return chooser_.topology().crowding_beside(node, span_of(staying)).at(raw(Domain::host));
  };
  const std::optional<NodeId> spare = chooser_.best_to_join(catalog, spares, successor, staying);
  if (spare && on_its_host(*spare) == 0) return *spare;
  const auto is_no_better = [&](NodeId node) {
    if (spare) return on_its_host(node) >= on_its_host(*spare);
    const Topology& topology = chooser_.topology();
    return std::ranges::any_of(staying, [&](NodeId stayer) {
      return topology.place_of(stayer, Domain::host) == topology.place_of(node, Domain::host);
    });
  };
  std::vector<NodeId> others = usable_;
  std::erase_if(others, [&](NodeId node) {
    return is_no_better(node) || is_barred(node) || !is_ample(node);
  });
  if (const std::optional<NodeId> other = chooser_.best_to_join(catalog, others, {}, staying))
    return *other;
  if (spare) return *spare;
  if (any_runs) {
    return fail(
        ErrorCode::unsafe,
        "no spare node has room for {}, which needs {} MB and would be left with two copies; "
        "make room, or add a node",
        describe_group(group.id), (std::max(room_.size, room_.least) >> 20) + 1);
  }
  return fail(ErrorCode::unsafe,
              "no spare node is running, so {} would be left with two copies; add a node to the "
              "cluster file and start it",
              describe_group(group.id));
}

void ReplacementPlanner::note_begun(const Catalog& catalog, const Group& group) {
  const NodeId joining = group.replacement->joining;
  if (group.id != directory_group) chooser_.count_replica_on(joining);
  if (is_live(catalog, group)) std::erase(spares_, joining);
  successors_.erase(joining);
  successors_[group.replacement->leaving] = joining;
  room_.deduct(joining, room_.size);
}

}  // namespace freezeframe::directory
