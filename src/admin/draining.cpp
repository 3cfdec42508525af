#include "admin/draining.h"

#include <thread>

#include "admin/diagnosis.h"
#include "base/fail.h"
#include "directory/draining.h"
#include "directory/placement.h"

namespace freezeframe {
namespace {

constexpr int looks_per_survey = 40;
constexpr int obstacles_max = 15;  // Half a minute's worth, in which a node may restart.

Result<> mark(Admin& admin, const std::set<NodeId>& nodes, bool drained, bool for_now) {
  const CatalogPtr catalog = admin.cached();
  PutNodes put;
  for (const NodeId node : nodes) {
    if (!catalog->racks.contains(node))
      return fail(ErrorCode::not_found, "the cluster has no node {}", raw(node));
    put.nodes.push_back(
        {.id = node, .rack = catalog->racks.at(node), .drained = drained, .for_now = for_now});
  }
  return admin.change(std::move(put));
}

void suppose(const Group::Replacement& move, Group& group, GroupStatus& status) {
  std::ranges::replace(group.roster, move.leaving, move.joining);
  status[move.joining] = ReplicaStatus(*best_informed(status));
  status[move.joining].tier.reset();
}

bool is_on_any(const Group& group, const std::set<NodeId>& nodes) {
  return std::ranges::any_of(replicas_of(group), [&](NodeId node) { return nodes.contains(node); });
}

// E7. A replica that was taken for dead leaves before its newcomer has the history. So a node that
// is in no roster may still have a copy that is needed. `moved` are the groups that were just
// there.
Result<std::size_t> count_groups_fetching_from(Admin& admin, const Survey& survey,
                                               const std::set<NodeId>& nodes,
                                               const std::set<GroupId>& moved) {
  std::size_t count = 0;
  for (const auto& [id, group] : survey.catalog->groups) {
    const std::optional<ShortSpan> span = short_span_of(group, survey.status.at(id));
    if (!span) continue;
    const GroupStatus former = admin.ask_replicas({{id, Nodes(nodes.begin(), nodes.end())}},
                                                  AskStatus{}, timing::answer_wait)[id];
    const auto has_a_copy = [](const auto& each) { return each.second.intact; };
    // If no replica has it, any node may, if only in a folder that it has set aside.
    if (span->copies > 0 && !moved.contains(id) && std::ranges::none_of(former, has_a_copy))
      continue;
    const auto is_full = [&](NodeId node) { return survey.status.at(id).at(node).full; };
    if (span->copies == 0 || std::ranges::any_of(span->fetching, is_full))
      return fail(ErrorCode::unavailable, "{}", describe_short_span(id, *span));
    ++count;
  }
  return count;
}

}  // namespace

Result<> check_can_drain(const Survey& survey, const std::set<NodeId>& nodes) {
  Catalog catalog = *survey.catalog;
  catalog.drained.insert(nodes.begin(), nodes.end());
  directory::FactsByNode facts;
  FeatureLevel needed{};
  for (const auto& [id, status] : survey.status) needed = std::max(needed, level_reached(status));
  for (const auto& [node, machine] : survey.nodes) {
    if (machine.facts && catalog.racks.contains(node) && level_of(machine.version) >= needed)
      facts[node] = *machine.facts;
  }
  for (auto [id, group] : catalog.groups) {
    const auto begun = std::exchange(group.replacement, std::nullopt);
    if (!directory::is_on_a_drained_node(catalog, group)) continue;
    GroupStatus status = survey.status.at(id);
    // Its newcomer had room when it began, and has taken some of that since.
    if (begun && !catalog.drained.contains(begun->joining) && best_informed(status) != nullptr &&
        status.contains(begun->joining) && !status.at(begun->joining).full) {
      TRY(check_can_replace(group, status, begun->leaving));
      suppose(*begun, group, status);
    }
    // A group may have several replicas to move, and each needs a node of its own.
    while (directory::is_on_a_drained_node(catalog, group)) {
      const Group::Replacement move = TRY(directory::plan_drain(catalog, group, status, facts));
      facts.at(move.joining).free_bytes -= size_of_a_copy(status);
      suppose(move, group, status);
    }
  }
  return {};
}

std::size_t count_groups_on(const Catalog& catalog, const std::set<NodeId>& nodes) {
  return std::ranges::count_if(catalog.groups,
                               [&](const auto& each) { return is_on_any(each.second, nodes); });
}

Result<> begin_drain(Admin& admin, const std::set<NodeId>& nodes, bool for_now) {
  TRY(admin.learn_nodes());
  TRY(check_can_drain(TRY(take_survey(admin)), nodes));
  return mark(admin, nodes, true, for_now);
}

Result<> undo_drain(Admin& admin, const std::set<NodeId>& nodes, bool for_now) {
  TRY(admin.learn_nodes());
  return mark(admin, nodes, false, for_now);
}

Result<> await_drain(Admin& admin, const std::set<NodeId>& nodes, const Progress& progress) {
  int obstacles = 0;
  std::size_t told = 0;
  std::set<GroupId> moved;
  const CatalogPtr before = admin.cached();
  for (const auto& [id, group] : before->groups) {
    if (is_on_any(group, nodes)) moved.insert(id);
  }
  bool awaits_history = false;
  for (int looks = 1;; ++looks) {
    std::size_t left = count_groups_on(*TRY(admin.catalog()), nodes);
    if (left > 0 || awaits_history) {
      std::this_thread::sleep_for(timing::look_at_a_drain_every);
      if (looks % looks_per_survey != 0) continue;
    }
    const Survey survey = TRY(take_survey(admin));
    Result<> possible = check_can_drain(survey);
    awaits_history = left == 0;
    if (awaits_history) {
      const Result<std::size_t> fetching = count_groups_fetching_from(admin, survey, nodes, moved);
      if (fetching && *fetching == 0) return {};
      left = fetching.value_or(told);
      possible = fetching ? Result<>() : fail(fetching.error());
    }
    obstacles = possible ? 0 : obstacles + 1;
    if (obstacles == obstacles_max) {
      return fail(ErrorCode::unavailable, "the drain waits, and goes on by itself once it can: {}",
                  possible.error().message);
    }
    if (!std::ranges::includes(admin.cached()->drained, nodes))
      return fail(ErrorCode::unavailable, "someone has undone the drain");
    if (std::exchange(told, left) != left) progress(fmt::format("Groups left to move: {}.", left));
  }
}

Result<std::vector<GroupId>> groups_to_remove(const Catalog& catalog, const Dataset& dataset,
                                              std::size_t count, std::string_view sensor_class) {
  TRY(directory::check_takes_sensors(catalog, dataset, sensor_class));
  std::vector<GroupId> groups = dataset.groups_in(sensor_class);
  std::erase_if(groups, [&](GroupId id) { return catalog.groups.at(id).removed; });
  if (count >= groups.size()) {
    return fail(ErrorCode::unsafe, "'{}' must keep its first group, so at most {} can be removed",
                dataset.name, groups.size() - 1);
  }
  return std::vector(groups.end() - static_cast<std::ptrdiff_t>(count), groups.end());
}

Catalog without_groups(Catalog catalog, const std::vector<GroupId>& groups) {
  for (const GroupId id : groups) catalog.groups.at(id).removed = true;
  return catalog;
}

std::set<NodeId> nodes_to_free(const Catalog& catalog, const Dataset& dataset) {
  std::set<NodeId> nodes;
  for (const GroupId id : dataset.groups) {
    const Group& group = catalog.groups.at(id);
    if (group.removed) nodes.insert(group.roster.begin(), group.roster.end());
  }
  const std::set<NodeId> spares = directory::spares_of(catalog);
  std::erase_if(nodes, [&](NodeId node) { return !spares.contains(node); });
  nodes.insert(catalog.drained_for_now.begin(), catalog.drained_for_now.end());
  return nodes;
}

Result<std::vector<GroupId>> remove_groups(Admin& admin, const std::string& dataset,
                                           std::size_t count, std::string_view sensor_class) {
  TRY(admin.learn_nodes());
  const Survey survey = TRY(take_survey(admin));
  const Dataset& shrinking = *TRY(survey.catalog->dataset(dataset));
  std::vector<GroupId> groups =
      TRY(groups_to_remove(*survey.catalog, shrinking, count, sensor_class));
  TRY(check_can_drain(survey, nodes_to_free(without_groups(*survey.catalog, groups), shrinking)));
  for (const GroupId id : groups) TRY(admin.change(RemoveGroup{id}));
  return groups;
}

}  // namespace freezeframe
