#include "directory/topology.h"

#include <algorithm>

#include "directory/placement.h"

namespace freezeframe::directory {
namespace {

std::uint64_t place_alone(NodeId node) { return (std::uint64_t{1} << 32) + raw(node); }

std::string_view label_in(const Catalog& catalog, NodeId node, Domain domain) {
  if (domain == Domain::host) return catalog.host_of(node);
  return domain == Domain::rack ? catalog.racks.at(node) : site_of(catalog.racks.at(node));
}

}  // namespace

std::string_view name_of(Domain domain) {
  return std::array{"host", "rack", "site"}.at(raw(domain));
}

std::string_view site_of(std::string_view rack) {
  const std::size_t slash = rack.find('/');
  return rack.substr(0, slash == rack.npos ? 0 : slash);
}

std::map<NodeId, std::string> hosts_of(const std::map<NodeId, NodeFacts>& nodes) {
  std::set<std::string_view> kernels;
  for (const auto& [node, facts] : nodes) {
    if (!facts.kernel.empty()) kernels.insert(facts.kernel);
  }
  std::map<std::string, std::string> names;
  std::map<NodeId, std::string> hosts;
  for (const auto& [node, facts] : nodes) {
    const std::string machine = facts.kernel + (kernels.size() == 1 ? facts.network : "");
    hosts[node] =
        facts.kernel.empty() ? facts.host : names.try_emplace(machine, facts.host).first->second;
  }
  return hosts;
}

Topology::Topology(const Catalog& catalog) {
  for (const Domain domain : all_domains) {
    std::map<std::string_view, std::uint64_t> numbers;
    for (const auto& [node, rack] : catalog.racks) {
      const std::string_view name = label_in(catalog, node, domain);
      if (name.empty()) continue;
      const auto [number, is_new] = numbers.try_emplace(name, names_.size());
      if (is_new) names_.emplace_back(name);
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

std::string_view Topology::label_of(NodeId node, Domain domain) const {
  const std::uint64_t place = place_of(node, domain);
  return place < names_.size() ? names_[place] : std::string_view();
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
std::vector<NodeId> Topology::furthest_apart(const std::set<NodeId>& nodes) const {
  if (nodes.size() < roster_size) return {};
  std::vector<NodeId> left(nodes.begin(), nodes.end());
  std::vector<NodeId> roster;
  while (roster.size() < roster_size) {
    const auto furthest = std::ranges::min_element(
        left, {}, [&](NodeId node) { return crowding_beside(node, roster); });
    roster.push_back(*furthest);
    left.erase(furthest);
  }
  return roster;
}

std::optional<Crowding> Topology::least_crowding(const std::set<NodeId>& nodes) const {
  if (nodes.size() < roster_size) return std::nullopt;
  return crowding(furthest_apart(nodes));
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
