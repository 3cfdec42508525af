#include "directory/survival.h"

#include <algorithm>

#include "directory/placement.h"
#include "directory/timing.h"
#include "directory/topology.h"

namespace freezeframe::directory {
namespace {

constexpr std::ptrdiff_t majority = roster_size / 2 + 1;

Loss survived_by(const std::vector<NodeId>& nodes, std::ptrdiff_t needed,
                 const Topology& topology) {
  if (std::ssize(nodes) <= needed) return Loss::nothing;
  Loss survived = Loss::node;
  for (const Domain domain : all_domains) {
    const auto label = [&](NodeId node) { return topology.label_of(node, domain); };
    for (const NodeId node : nodes) {
      // A host that is listed with no rack has its own name for one.
      const bool is_unknown =
          label(node).empty() ||
          (domain == Domain::rack && label(node) == topology.label_of(node, Domain::host));
      if (is_unknown || std::ssize(nodes) - std::ranges::count(nodes, label(node), label) < needed)
        return survived;
    }
    survived = std::array{Loss::host, Loss::rack, Loss::site}.at(raw(domain));
  }
  return survived;
}

}  // namespace

std::string_view name_of(Loss loss) {
  return std::array{"nothing", "node", "host", "rack", "site"}.at(raw(loss));
}

bool is_working(const GroupStatus& status, NodeId node) {
  const auto found = status.find(node);
  if (found == status.end()) return false;
  const ReplicaStatus& replica = found->second;
  const bool trails = replica.role == ReplicaStatus::Role::learner &&
                      replica.frontier < frontier_of(status) - timing::trails_after;
  return is_verified(replica) && !replica.full && !trails && !is_lagging(status, node) &&
         unheard_by(replica).empty();
}

Survival survival_of(const Catalog& catalog,
                     const std::function<bool(const Group&, NodeId)>& works) {
  const Topology topology(catalog);
  Survival survival{.now = Loss::site};
  for (const auto& entry : catalog.groups) {
    const Group& group = entry.second;
    if (group.state == Group::State::forming) continue;
    std::vector<NodeId> working = group.roster;
    std::erase_if(working, [&](NodeId node) { return !works(group, node); });
    // Any one replica answers for a finished archive.
    const Dataset* dataset = catalog.find(group.dataset);
    const bool finished = dataset != nullptr && dataset->state == Dataset::State::finished;
    const Loss survived = survived_by(working, finished ? 1 : majority, topology);
    if (survived < survival.now) survival = {.now = survived, .weakest = group.id};
  }
  const Loss of_layout =
      survived_by(topology.furthest_apart(nodes_of(catalog)), majority, topology);
  survival.at_best = std::max(survival.now, of_layout);
  return survival;
}

}  // namespace freezeframe::directory
