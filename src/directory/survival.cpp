#include "directory/survival.h"

#include <algorithm>

#include "directory/placement.h"
#include "directory/topology.h"

namespace freezeframe::directory {
namespace {

constexpr std::ptrdiff_t majority = roster_size / 2 + 1;

// The largest loss after which `goes_on_without` holds, whichever of these nodes it takes.
Loss survived_by(const std::vector<NodeId>& nodes, const Topology& topology,
                 const std::function<bool(const Nodes&)>& goes_on_without) {
  if (nodes.empty() ||
      !std::ranges::all_of(nodes, [&](NodeId node) { return goes_on_without({node}); }))
    return Loss::nothing;
  Loss survived = Loss::node;
  for (const Domain domain : all_domains) {
    const auto label = [&](NodeId node) { return topology.label_of(node, domain); };
    for (const NodeId node : nodes) {
      // A host that is listed with no rack has its own name for one.
      const bool is_unknown =
          label(node).empty() ||
          (domain == Domain::rack && label(node) == topology.label_of(node, Domain::host));
      Nodes lost;
      std::ranges::copy_if(nodes, std::back_inserter(lost),
                           [&](NodeId other) { return label(other) == label(node); });
      if (is_unknown || !goes_on_without(lost)) return survived;
    }
    survived = std::array{Loss::host, Loss::rack, Loss::site}.at(raw(domain));
  }
  return survived;
}

Loss survived_by(const std::vector<NodeId>& nodes, const Topology& topology,
                 std::ptrdiff_t needed) {
  return survived_by(nodes, topology, [&](const Nodes& lost) {
    return std::ssize(nodes) - std::ssize(lost) >= needed;
  });
}

std::vector<NodeId> nodes_where(const Abilities& replicas, auto test) {
  std::vector<NodeId> nodes;
  for (const auto& [node, replica] : replicas) {
    if (std::invoke(test, replica)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

std::string_view name_of(Loss loss) {
  return std::array{"nothing", "node", "host", "rack", "site"}.at(raw(loss));
}

Survival survival_of(const Catalog& catalog,
                     const std::function<Abilities(const Group&)>& abilities_in) {
  const Topology topology(catalog);
  Survival survival{.now = Loss::site};
  for (const auto& [id, group] : catalog.groups) {
    if (group.state == Group::State::forming) continue;
    const Abilities replicas = abilities_in(group);
    // Any one replica answers for a finished archive.
    const Dataset* dataset = catalog.find(group.dataset);
    const bool finished = dataset != nullptr && dataset->state == Dataset::State::finished;
    const Loss goes_on =
        survived_by(nodes_where(replicas, &Ability::works), topology, finished ? 1 : majority);
    const Loss stays_whole =
        survived_by(nodes_where(replicas, &Ability::answers), topology,
                    [&](const Nodes& lost) { return !shortfall_without(replicas, lost); });
    if (const Loss survived = std::min(goes_on, stays_whole); survived < survival.now)
      survival = {.now = survived, .weakest = id, .is_history_at_stake = stays_whole < goes_on};
  }
  const Loss of_layout =
      survived_by(topology.furthest_apart(nodes_of(catalog)), topology, majority);
  survival.at_best = std::max(survival.now, of_layout);
  return survival;
}

}  // namespace freezeframe::directory
