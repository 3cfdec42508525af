#include "directory/node_choice.h"

#include <algorithm>

namespace freezeframe::directory {
namespace {

// The nodes that are in a group with any of these.
std::set<NodeId> partners_of(const Catalog& catalog, const Nodes& nodes) {
  std::set<NodeId> partners;
  for (const auto& [id, group] : catalog.groups) {
    if (id != directory_group &&
        std::ranges::find_first_of(group.roster, nodes) != group.roster.end())
      partners.insert(group.roster.begin(), group.roster.end());
  }
  return partners;
}

}  // namespace

NodeChooser::NodeChooser(const Catalog& catalog) : topology_(catalog) {
  for (const auto& [id, group] : catalog.groups) {
    // The directory is too light to count. So `live` begins on the first nodes, beside it.
    if (id == directory_group) continue;
    for (const NodeId node : group.roster) count_replica_on(node);
    if (group.replacement) count_replica_on(group.replacement->joining);
  }
}

std::optional<NodeId> NodeChooser::best_to_join(const Catalog& catalog,
                                                std::span<const NodeId> candidates,
                                                const std::set<NodeId>& preferred,
                                                const Nodes& others) const {
  // Nodes that stand in for preferred ones come from different groups, each of which can then move
  // to a preferred one that was left out.
  const std::set<NodeId> partners = preferred.empty() ? preferred : partners_of(catalog, others);
  using Cost = std::tuple<Crowding, bool, std::size_t, bool>;
  std::optional<Cost> least;
  std::vector<NodeId> equals;
  for (const NodeId node : candidates) {
    if (contains(others, node)) continue;
    const bool stands_in = !preferred.contains(node);
    const auto count = replicas_.find(node);
    const Cost cost(topology_.crowding_beside(node, span_of(others)), stands_in,
                    count != replicas_.end() ? count->second : 0,
                    stands_in && partners.contains(node));
    if (!least || cost < *least) {
      least = cost;
      equals.clear();
    }
    if (cost == *least) equals.push_back(node);
  }
  // Take from the site, then the rack, and then the host, that has most left. Otherwise the last
  // groups would find all the free nodes in one place.
  for (const Domain domain : {Domain::site, Domain::rack, Domain::host}) {
    std::map<std::uint64_t, std::size_t> left;
    std::size_t most = 0;
    for (const NodeId node : equals)
      most = std::max(most, ++left[topology_.place_of(node, domain)]);
    std::erase_if(equals,
                  [&](NodeId node) { return left[topology_.place_of(node, domain)] < most; });
  }
  return equals.empty() ? std::nullopt : std::optional(equals.front());
}

}  // namespace freezeframe::directory
