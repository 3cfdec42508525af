#include "admin/can_stop.h"

#include "admin/holdup.h"
#include "directory/survival.h"
#include "group/unfetched.h"

namespace freezeframe {
namespace {

// It no longer matters who hears the nodes that stop, or those that are down already.
GroupStatus without_nodes(GroupStatus status, const Nodes& nodes) {
  for (const NodeId node : nodes) status.erase(node);
  for (auto& [node, replica] : status) {
    const auto gone = std::ranges::remove_if(
        replica.unheard, [&status](NodeId peer) { return !status.contains(peer); });
    replica.unheard.erase(gone.begin(), gone.end());
  }
  return status;
}

std::optional<std::string> obstacle_in(const Group& group, const GroupStatus& all,
                                       const Nodes& nodes) {
  const GroupStatus status = without_nodes(all, nodes);
  const ReplicaStatus* best = best_informed(all);
  const std::string name = describe_group(group.id);
  if (best == nullptr) return name + " has no replica at work";
  Nodes working;
  Nodes unwell;
  for (const NodeId node : best->config->replicas()) {
    if (contains(nodes, node)) continue;
    (directory::is_working(status, node) ? working : unwell).push_back(node);
  }
  // Any one replica answers for a finished archive.
  if (best->config->finished() ? working.empty() : !best->config->is_majority(working)) {
    if (unwell.empty()) return name + " would have too few replicas left";
    return fmt::format("{} would stop, since {} {} down, behind, full or cut off", name,
                       describe_nodes(unwell), unwell.size() == 1 ? "is" : "are");
  }
  if (std::ranges::all_of(working, [&](NodeId node) { return has_unfetched(status.at(node)); }))
    return fmt::format("the other replicas of {} have yet to fetch its history", name);
  return std::nullopt;
}

}  // namespace

std::map<GroupId, std::string> obstacles_to_stopping(const Survey& survey, const Nodes& nodes) {
  if (!survey.has_writer) return {{directory_group, "the directory is down"}};
  std::map<GroupId, std::string> obstacles;
  for (const auto& [id, group] : survey.catalog->groups) {
    if (group.state == Group::State::forming || survey.catalog->is_restoring(group)) {
      if (std::ranges::find_first_of(group.roster, nodes) != group.roster.end())
        obstacles[id] = describe_group(id) + " is being made, which takes all of its replicas";
    } else if (std::optional<std::string> why = obstacle_in(group, survey.status.at(id), nodes)) {
      obstacles[id] = std::move(*why);
    }
  }
  return obstacles;
}

}  // namespace freezeframe
