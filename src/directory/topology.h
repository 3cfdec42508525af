// Where the nodes are, and the one measure of how far apart a group's copies are.
#pragma once

#include <array>
#include <set>

#include "wire/directory_messages.h"
#include "wire/group_messages.h"

namespace freezeframe::directory {

// What several nodes may share, and lose together. The narrowest comes first.
enum class Domain : std::uint8_t { host, rack, site };
inline constexpr std::array all_domains{Domain::host, Domain::rack, Domain::site};

std::string_view name_of(Domain domain);

// A rack is labelled SITE/RACK, or has no site.
std::string_view site_of(std::string_view rack);

// Nodes on one machine get one host, whatever their addresses. Only where all share a kernel, as in
// a rehearsal, does each network namespace count as a machine.
std::map<NodeId, std::string> hosts_of(const std::map<NodeId, NodeFacts>& nodes);

// For each Domain, the pairs of nodes that share one. Less is further apart. It compares in that
// order, so no spread over racks is bought with a shared host.
using Crowding = std::array<std::uint8_t, all_domains.size()>;

// Copies that are closer together than they need be.
struct Crowd {
  Domain domain{};
  std::string name;  // Of the host, rack or site.
  Nodes nodes;
};

class Topology {
 public:
  explicit Topology(const Catalog& catalog);

  // A number for the node's host, rack or site. A node shares none that is unknown.
  std::uint64_t place_of(NodeId node, Domain domain) const;
  std::string_view label_of(NodeId node, Domain domain) const;  // Empty if it is unknown.

  Crowding crowding(std::span<const NodeId> nodes) const;

  // What `node` would add to the crowding of `others`.
  Crowding crowding_beside(NodeId node, std::span<const NodeId> others) const;

  // The best roster that these nodes can make, and its crowding. Empty if they are too few.
  std::vector<NodeId> furthest_apart(const std::set<NodeId>& nodes) const;
  std::optional<Crowding> least_crowding(const std::set<NodeId>& nodes) const;

  // Empty unless the roster is more crowded than `least`.
  std::optional<Crowd> crowd_in(std::span<const NodeId> roster,
                                const std::optional<Crowding>& least) const;

 private:
  using Places = std::array<std::uint64_t, all_domains.size()>;

  Places places_of(NodeId node) const;

  std::map<NodeId, Places> places_;
  std::vector<std::string> names_;  // By place.
};

inline std::span<const NodeId> span_of(const Nodes& nodes) { return {nodes.data(), nodes.size()}; }

}  // namespace freezeframe::directory
