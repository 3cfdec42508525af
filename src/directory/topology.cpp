#include "directory/topology.h"

#include <algorithm>

#include "directory/placement.h"

namespace freezeframe::directory {
namespace {

std::uint64_t place_alone(NodeId node) { return (std::uint64_t{1} << 32) + raw(node); }

const std::map<NodeId, std::string>& labels_of(const Catalog& catalog, Domain domain) {
  return domain == Domain::host ? catalog.hosts : catalog.racks;
}

}  // namespace

std::string_view name_of(Domain domain) { return domain == Domain::host ? "host" : "rack"; }

Topology::Topology(const Catalog& catalog) {
  for (const Domain domain : all_domains) {
    std::map<std::string_view, std::uint64_t> numbers;
    for (const auto& [node, name] : labels_of(catalog, domain)) {
      if (name.empty()) continue;
      const auto [number, is_new] = numbers.try_emplace(name, names_.size());
      if (is_new) names_.push_back(name);
      places_.try_emplace(node, places_of(node)).first->second.at(raw(domain)) = number->second;
    }
  }
}

Topology::Places Topology::places_of(NodeId node) const {
  if (const auto found = places_.find(node); found != places_.end()) return found->second;
  Places alone{};
  alone.fill(place_alone(node));
  return alone;
}

std::uint64_t Topology::place_of(NodeId node, Domain domain) const {
  return places_of(node).at(raw(domain));
}

Crowding Topology::crowding_beside(NodeId node, std::span<const NodeId> others) const {
  const Places own = places_of(node);
  Crowding pairs{};
  for (const NodeId other : others) {
    const Places theirs = places_of(other);
    for (std::size_t i = 0; i < pairs.size(); ++i) pairs.at(i) += own.at(i) == theirs.at(i) ? 1 : 0;
  }
  return pairs;
}

Crowding Topology::crowding(std::span<const NodeId> nodes) const {
  Crowding pairs{};
  for (std::size_t nth = 1; nth < nodes.size(); ++nth) {
    std::ranges::transform(pairs, crowding_beside(nodes[nth], nodes.first(nth)), pairs.begin(),
                           std::plus());
  }
  return pairs;
}

// While each host is in one rack, taking the furthest node each time is as good as any search.
std::optional<Crowding> Topology::least_crowding(const std::set<NodeId>& nodes) const {
  if (nodes.size() < roster_size) return std::nullopt;
  std::vector<NodeId> left(nodes.begin(), nodes.end());
  std::vector<NodeId> roster;
  while (roster.size() < roster_size) {
    const auto furthest = std::ranges::min_element(
        left, {}, [&](NodeId node) { return crowding_beside(node, roster); });
    roster.push_back(*furthest);
    left.erase(furthest);
  }
  return crowding(roster);
}

std::optional<Crowd> Topology::crowd_in(std::span<const NodeId> roster,
                                        const std::optional<Crowding>& least) const {
  const Crowding pairs = crowding(roster);
  if (!least || pairs <= *least) return std::nullopt;
  const auto first_worse = std::ranges::mismatch(pairs, *least).in1 - pairs.begin();
  Crowd crowd{.domain = all_domains.at(static_cast<std::size_t>(first_worse))};
  const auto place = [&](NodeId node) { return place_of(node, crowd.domain); };
  for (const NodeId node : roster) {
    if (std::ranges::count(roster, place(node), place) < 2) continue;
    crowd.name = names_.at(place(node));
    crowd.nodes.push_back(node);
  }
  return crowd;
}

}  // namespace freezeframe::directory
