#include "admin/can_stop.h"

#include "admin/diagnosis.h"
#include "admin/holdup.h"
#include "directory/ability.h"
#include "directory/topology.h"
#include "text/time_text.h"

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

std::string describe(const directory::Shortfall& shortfall, const std::string& group) {
  switch (shortfall.cause) {
    case directory::Shortfall::Cause::unfetched:
      return fmt::format("the other replicas of {} have yet to fetch its history", group);
    case directory::Shortfall::Cause::tier:
      return fmt::format(
          "the other replicas of {} cannot read its history from the tier; `status` says why",
          group);
    case directory::Shortfall::Cause::deleted:
      break;
  }
  return fmt::format(
      "the other replicas of {} have deleted its history {}; they fetch it once it has a hold",
      group, describe_history(shortfall.span));
}

std::optional<std::string> obstacle_in(const Group& group, const GroupStatus& all,
                                       const Nodes& nodes) {
  const GroupStatus status = without_nodes(all, nodes);
  const ReplicaStatus* best = best_informed(all);
  const std::string name = describe_group(group.id);
  if (best == nullptr) return name + " has no replica at work";
  Nodes working;
  Nodes unwell;
  Nodes slow;
  for (const NodeId node : best->config->replicas()) {
    if (contains(nodes, node)) continue;
    const directory::Ability ability = directory::ability_of(status, node);
    (ability.works() ? working : ability.votes ? slow : unwell).push_back(node);
  }
  // Any one replica answers for a finished archive.
  if (best->config->finished() ? working.empty() : !best->config->is_majority(working)) {
    if (!slow.empty()) {
      return fmt::format("the frontier of {} would stop, since the clock of {} is behind", name,
                         describe_nodes(slow));
    }
    if (unwell.empty()) return name + " would have too few replicas left";
    return fmt::format("{} would stop, since {} {} down, behind, full or cut off", name,
                       describe_nodes(unwell), unwell.size() == 1 ? "is" : "are");
  }
  const auto shortfall = directory::shortfall_without(
      directory::abilities_of(all, directory::span_of(best->config->roster)), nodes);
  return shortfall ? std::optional(describe(*shortfall, name)) : std::nullopt;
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
