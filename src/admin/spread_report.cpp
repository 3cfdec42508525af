#include "admin/spread_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/holdup.h"
#include "directory/spreading.h"
#include "directory/survival.h"

namespace freezeframe {
namespace {

using directory::Crowding;
using directory::SpreadPlanner;

constexpr std::size_t warnings_max = 4;

template <class Test>
std::set<NodeId> nodes_where(const Survey& survey, const Catalog& catalog, Test test) {
  std::set<NodeId> nodes;
  for (const auto& [id, machine] : survey.nodes) {
    if (catalog.racks.contains(id) && !catalog.drained.contains(id) && test(machine))
      nodes.insert(id);
  }
  return nodes;
}

// It follows the directory's own reasoning, to name the first thing that stands in the way.
class Remedies {
 public:
  Remedies(const Survey& survey, const Catalog& catalog)
      : survey_(survey),
        catalog_(catalog),
        running_(catalog,
                 nodes_where(survey, catalog, [](const auto& each) { return each.running; })),
        usable_(catalog, nodes_where(survey, catalog, [](const auto& each) {
                  return each.facts && !each.facts->stands_aside;
                })) {}

  std::string of(const Group& group) const {
    if (group.replacement) return "A replica is being moved";
    if (!running_.is_crowded(group.id)) return "Only nodes that are down are further apart";
    if (!catalog_.replace_after)
      return "Nothing is moved until `freezeframe replace --after 30s` allows it again";
    const GroupStatus& status = survey_.status.at(group.id);
    const std::optional<std::uint64_t> size = directory::size_if_well(group, status);
    if (!survey_.has_writer) return "A replica is moved once the directory is back";
    if (!size) return "A replica is moved once all three are well";
    const auto any_node = [](NodeId /*node*/) { return true; };
    const auto has_room = [&](NodeId node) {
      return directory::has_room_for(*size, *survey_.nodes.at(node).facts);
    };
    const auto is_old = [&](NodeId node) {
      return survey_.nodes.contains(node) && !survey_.nodes.at(node).facts;
    };
    if (std::ranges::any_of(group.roster, is_old)) return std::string(upgrade);
    if (usable_.step_for(group, has_room)) return "The directory will move a replica";
    if (const auto step = usable_.step_for(group, any_node))
      return fmt::format("Make room on the disk of node {}", raw(step->joining));
    const std::optional<Group::Replacement> step = running_.step_for(group, any_node);
    if (!step) return "The nodes elsewhere have all the replicas that they can take; add one";
    if (is_old(step->joining)) return std::string(upgrade);
    return fmt::format("Node {} was emptied by `replace`; restart it if it may be used again",
                       raw(step->joining));
  }

 private:
  static constexpr std::string_view upgrade = "A replica is moved once the nodes are upgraded";

  const Survey& survey_;
  const Catalog& catalog_;
  SpreadPlanner running_;
  SpreadPlanner usable_;
};

}  // namespace

// A catalogue that only 0.6.0 has written has no hosts, and one that cannot be had has no nodes.
Catalog with_places(const Survey& survey) {
  Catalog catalog = *survey.catalog;
  const bool has_nodes = !catalog.racks.empty();
  for (const auto& [id, machine] : survey.nodes) {
    if (!has_nodes) catalog.racks[id] = machine.rack;
    catalog.hosts.try_emplace(id, machine.facts ? machine.facts->host : machine.host);
  }
  return catalog;
}

Survival survival_in(const Survey& survey) {
  Catalog catalog = with_places(survey);
  for (auto& [node, rack] : catalog.racks) {
    // It was listed with no rack, under a name that the catalogue does not have.
    if (survey.nodes.contains(node) && rack == survey.nodes.at(node).host) rack.clear();
  }
  return directory::survival_of(catalog, [&](const Group& group) {
    return directory::abilities_of(survey.status.at(group.id), group.roster);
  });
}

std::string describe_survival(const Survival& survival) {
  std::string text = survival.now == Loss::nothing
                         ? fmt::format("One more failure could {} {}",
                                       survival.is_history_at_stake ? "lose history of" : "stop",
                                       describe_group(survival.weakest))
                         : fmt::format("The cluster survives the loss of any one {}",
                                       directory::name_of(survival.now));
  if (survival.now < survival.at_best)
    text += fmt::format(", though the layout allows for losing a {}",
                        directory::name_of(survival.at_best));
  return text;
}

std::vector<CrowdedGroup> crowded_groups(const Survey& survey) {
  if (survey.directory_is_unheard) return {};
  const Catalog catalog = with_places(survey);
  const directory::Topology topology(catalog);
  const std::optional<Crowding> least =
      topology.least_crowding(nodes_where(survey, catalog, [](const auto&) { return true; }));
  const Remedies remedies(survey, catalog);
  std::vector<CrowdedGroup> crowded;
  for (const auto& [id, group] : catalog.groups) {
    if (std::optional<directory::Crowd> crowd = topology.crowd_in(group.roster, least))
      crowded.push_back({id, group.dataset, std::move(*crowd), remedies.of(group)});
  }
  std::ranges::stable_sort(crowded, {}, [](const CrowdedGroup& each) { return each.crowd.domain; });
  return crowded;
}

std::vector<std::string> warnings_of(const std::vector<CrowdedGroup>& crowded) {
  std::vector<std::string> warnings;
  for (const auto& [group, dataset, crowd, remedy] : crowded) {
    if (warnings.size() == warnings_max) {
      warnings.push_back(fmt::format(
          "{} groups in all have copies that share a host, a rack or a site", crowded.size()));
      break;
    }
    warnings.push_back(fmt::format("{} has {} copies {} {} '{}', on {}. {}", describe_group(group),
                                   crowd.nodes.size() == 2 ? "two" : "all three",
                                   crowd.domain == directory::Domain::host ? "on" : "in",
                                   name_of(crowd.domain), crowd.name, describe_nodes(crowd.nodes),
                                   remedy));
  }
  return warnings;
}

}  // namespace freezeframe
