#include "directory/spreading.h"

#include <algorithm>

#include "base/check.h"
#include "directory/ability.h"
#include "directory/placement.h"
#include "directory/timing.h"

namespace freezeframe::directory {
namespace {

// Each copies a whole history beside the live load. Other replacements count too.
constexpr std::size_t steps_at_once = 4;

// Each costs a look at every node, on a thread that live replicas share.
constexpr std::size_t groups_tried_per_round = 8;

// For the sake of racks a node takes up to this many times the usual number of live replicas. One
// small machine in a third rack could not keep up with every group of a large cluster.
constexpr std::size_t doubling_max = 4;

// Twice what a replica keeps free, so that a copy does not fill the disk of a node's other groups.
constexpr std::uint64_t room_to_spare = 128 << 20;

std::vector<NodeId> roster_after(const Group& group,
                                 const std::optional<Group::Replacement>& step) {
  std::vector<NodeId> roster = group.roster;
  if (step) std::ranges::replace(roster, step->leaving, step->joining);
  return roster;
}

// The groups of one class keep off each other's nodes. Those of different classes share them.
std::pair<std::string, std::string> class_of(const Group& group) {
  return {group.dataset, group.sensor_class};
}

std::size_t count_in(const std::map<NodeId, std::size_t>& counts, NodeId node) {
  const auto found = counts.find(node);
  return found == counts.end() ? 0 : found->second;
}

// Nodes on one host may share its disk and its link.
bool gets_in_the_way(const Topology& topology, const Group::Replacement& step,
                     const Group::Replacement& other) {
  return step.leaving == other.leaving || step.leaving == other.joining ||
         step.joining == other.leaving ||
         topology.place_of(step.joining, Domain::host) ==
             topology.place_of(other.joining, Domain::host);
}

}  // namespace

std::optional<std::uint64_t> size_if_well(const Group& group, const GroupStatus& status) {
  std::uint64_t size = 0;
  for (const NodeId node : group.roster) {
    if (!ability_of(status, node).has_fetched ||
        !check_stayers_reach_the_tier(status, node, replicas_of(group))) {
      return std::nullopt;
    }
    size = std::max(size, status.at(node).stored_bytes);
  }
  return size;
}

// It grows while it is copied.
bool has_room_for(std::uint64_t size, const NodeFacts& node) {
  return node.free_bytes >= size + size / 4 + room_to_spare;
}

SpreadPlanner::SpreadPlanner(const Catalog& catalog, const std::set<NodeId>& usable)
    : catalog_(catalog),
      topology_(catalog),
      usable_(usable),
      least_(topology_.least_crowding(usable)) {
  std::size_t live_replicas = 0;
  for (const auto& [id, group] : catalog.groups) {
    const std::vector<NodeId> roster = roster_after(group, group.replacement);
    const bool live = is_live(catalog, group);
    for (const NodeId node : roster) {
      ++all_[node];
      if (!live) continue;
      ++of_class_[class_of(group)][node];
      ++live_[node];
      ++live_replicas;
    }
    if (std::optional<Crowd> crowd = topology_.crowd_in(roster, least_)) {
      if (live) in_a_crowd_.insert(crowd->nodes.begin(), crowd->nodes.end());
      crowds_[id] = std::move(*crowd);
    }
  }
  live_max_ = doubling_max * std::max(1UL, live_replicas / std::max(1UL, live_.size()));
}

bool SpreadPlanner::is_doubled_up(const Group& group, NodeId node) const {
  const auto counts = of_class_.find(class_of(group));
  return !group.removed && counts != of_class_.end() && count_in(counts->second, node) > 1 &&
         catalog_.find(group.dataset)->doubled_up.contains(node);
}

std::vector<GroupId> SpreadPlanner::groups_to_mend() const {
  std::vector<std::tuple<std::size_t, bool, GroupId>> ranked;
  for (const auto& entry : catalog_.groups) {
    const Group& group = entry.second;
    if (group.replacement || group.state != Group::State::ready ||
        is_on_a_drained_node(catalog_, group))
      continue;
    const bool archive = group.id != directory_group && !is_live(catalog_, group);
    if (const auto crowd = crowds_.find(group.id); crowd != crowds_.end()) {
      ranked.emplace_back(raw(crowd->second.domain), archive, group.id);
    } else if (std::ranges::any_of(group.roster,
                                   [&](NodeId node) { return is_doubled_up(group, node); })) {
      ranked.emplace_back(all_domains.size(), archive, group.id);
    }
  }
  std::ranges::sort(ranked);
  std::vector<GroupId> groups;
  groups.reserve(ranked.size());
  for (const auto& each : ranked) groups.push_back(std::get<GroupId>(each));
  return groups;
}

bool SpreadPlanner::is_worth_it(const Group& group, const Group::Replacement& step,
                                const Crowding& before, const Crowding& after) const {
  const std::size_t load = count_in(live_, step.joining);
  if (after == before) return load == 0 && is_doubled_up(group, step.leaving);
  if (after > before) return false;
  return after.at(raw(Domain::host)) < before.at(raw(Domain::host)) || load < live_max_ ||
         !is_live(catalog_, group);
}

std::optional<Group::Replacement> SpreadPlanner::step_for(
    const Group& group, const std::function<bool(NodeId)>& has_room) const {
  const auto found = of_class_.find(class_of(group));
  const auto beside = [&](NodeId node) {
    return found == of_class_.end() || group.removed ? 0 : count_in(found->second, node);
  };
  // The furthest node, with the least of this class. Then one that its own group will leave, so
  // that the two swap. Spares stay spare while another node is as good.
  const auto cost_to_join = [&](NodeId node) {
    return std::tuple(beside(node), beside(node) > 0 && !in_a_crowd_.contains(node),
                      !live_.contains(node), count_in(all_, node), node);
  };
  // A node that is doubled up goes first, and then the one that is nearest to being free.
  const auto gain_by_leaving = [&](NodeId node) {
    return std::tuple(beside(node), ~count_in(all_, node), node);
  };
  std::vector<NodeId> leavers = group.roster;
  std::ranges::sort(leavers, std::greater(), gain_by_leaving);

  const Crowding before = topology_.crowding(group.roster);
  std::optional<std::pair<Crowding, decltype(cost_to_join(NodeId{}))>> least_cost;
  std::optional<Group::Replacement> best;
  for (const NodeId joining : usable_) {
    if (std::ranges::count(group.roster, joining) != 0 || !has_room(joining)) continue;
    for (const NodeId leaving : leavers) {
      const Group::Replacement step{leaving, joining, Group::Replacement::Cause::spread};
      const Crowding after = topology_.crowding(roster_after(group, step));
      if (!is_worth_it(group, step, before, after)) continue;
      if (const std::pair cost(after, cost_to_join(joining)); !least_cost || cost < *least_cost) {
        least_cost = cost;
        best = step;
      }
    }
  }
  return best;
}

bool SpreadPlanner::is_last_resort(const Group& group, const Group::Replacement& step) const {
  const auto counts = of_class_.find(class_of(group));
  const auto crowd = crowds_.find(group.id);
  return counts != of_class_.end() && counts->second.contains(step.joining) &&
         !in_a_crowd_.contains(step.joining) && crowd != crowds_.end() &&
         crowd->second.domain != Domain::host;
}

FactsByNode Spreader::ready_nodes(const Catalog& catalog, const NodeWatch& nodes, Now now) {
  FactsByNode ready;
  for (const NodeId node : nodes.fit_to_join(now)) {
    const std::optional<NodeFacts>& facts = nodes.find(node, now)->facts;
    if (facts && catalog.racks.contains(node) && now.steady >= rests_[node].until)
      ready[node] = *facts;
  }
  return ready;
}

std::set<NodeId> Spreader::usable_nodes(const Catalog& catalog, const NodeWatch& nodes, Now now) {
  std::set<NodeId> usable;
  for (const auto& [node, facts] : ready_nodes(catalog, nodes, now)) {
    if (!facts.stands_aside) usable.insert(node);
  }
  return usable;
}

std::optional<Group> Spreader::next_step(const Catalog& catalog, const NodeWatch& nodes,
                                         const SizeIfIdle& size_if_idle, Now now) {
  if (!catalog.replace_after || catalog.restoring != 0) return std::nullopt;
  std::vector<Group::Replacement> under_way;
  for (const auto& [id, group] : catalog.groups) {
    if (group.replacement) under_way.push_back(*group.replacement);
  }
  if (under_way.size() >= steps_at_once) return std::nullopt;
  const Duration settling = std::min(*catalog.replace_after, timing::settled_after_max);
  const auto have_answered_for = [&](const Group& group, Duration span) {
    return std::ranges::all_of(replicas_of(group), [&](NodeId node) {
      const NodeWatch::Heard* heard = nodes.find(node, now);
      return heard != nullptr && heard->facts && heard->last >= heard->since + span;
    });
  };
  const SpreadPlanner planner(catalog, usable_nodes(catalog, nodes, now));
  std::size_t tried = 0;
  for (const GroupId id : planner.groups_to_mend()) {
    Group group = catalog.groups.at(id);
    const std::optional<std::uint64_t> size = size_if_idle(group);
    if (!size || passed_over_.contains(id) || !have_answered_for(group, settling)) continue;
    if (++tried > groups_tried_per_round) return std::nullopt;
    group.replacement = planner.step_for(
        group, [&](NodeId node) { return has_room_for(*size, *nodes.find(node, now)->facts); });
    // The best step is waited for. A lesser one would have to be followed by another.
    const auto is_due = [&](const Group::Replacement& step) {
      const auto clashes = [&](const Group::Replacement& other) {
        return gets_in_the_way(planner.topology(), step, other);
      };
      const int times = planner.is_last_resort(group, step) ? timing::last_resort_waits : 1;
      return have_answered_for(group, times * settling) && std::ranges::none_of(under_way, clashes);
    };
    if (group.replacement && is_due(*group.replacement)) {
      RARE_PATH("directory: a replica is moved further from its peers");
      return group;
    }
    passed_over_.insert(id);
  }
  passed_over_.clear();
  return std::nullopt;
}

void Spreader::on_given_up(NodeId joining, Now now) {
  Rest& rest = rests_[joining];
  rest.length = std::clamp(2 * rest.length, timing::settled_after_max, timing::rest_max);
  rest.until = now.steady + rest.length;
}

std::vector<CrowdedGroups> count_crowded(const Catalog& catalog, const std::set<NodeId>& running) {
  const Topology topology(catalog);
  const std::optional<Crowding> least = topology.least_crowding(nodes_of(catalog));
  std::set<NodeId> usable = running;
  for (const NodeId node : catalog.drained) usable.erase(node);
  const std::optional<Crowding> least_running = topology.least_crowding(usable);
  std::vector<CrowdedGroups> counts;
  counts.reserve(all_domains.size());
  for (const Domain domain : all_domains) counts.push_back({std::string(name_of(domain))});
  for (const auto& [id, group] : catalog.groups) {
    if (const std::optional<Crowd> crowd = topology.crowd_in(group.roster, least_running)) {
      ++counts.at(raw(crowd->domain)).movable;
    } else if (const std::optional<Crowd> waiting = topology.crowd_in(group.roster, least)) {
      ++counts.at(raw(waiting->domain)).waiting;
    }
  }
  return counts;
}

}  // namespace freezeframe::directory
