// The part of Admin that concerns nodes: growing the cluster, and replacing replicas.
#include <thread>

#include "admin/admin.h"
#include "admin/directory_link.h"
#include "admin/survey.h"
#include "admin/tiers.h"
#include "admin/timing.h"
#include "base/fail.h"
#include "directory/placement.h"
#include "directory/rebalancing.h"
#include "directory/timing.h"
#include "history/shape.h"

namespace freezeframe {
namespace {

using directory::choose_rosters;
using directory::roster_size;
using directory::spares_of;

constexpr std::size_t moves_per_request = 2000;

// A node would refuse a new group whose id one of its folders has, and any may get a replica later.
std::uint32_t free_group_id(Admin& admin) {
  std::set<NodeId> nodes;
  for (const NodeEntry& node : admin.cluster().nodes) nodes.insert(node.id);
  ClusterStatus answers = admin.ask_replicas({{directory_group, Nodes(nodes.begin(), nodes.end())}},
                                             AskStatus{}, timing::answer_wait);
  std::uint32_t id = 0;
  for (const auto& [node, status] : answers[directory_group])
    id = std::max(id, status.free_group_id);
  return id;
}

// Those that answer, have a feature level, and whose disks take records.
std::set<NodeId> fit_to_join(Admin& admin, const std::set<NodeId>& nodes) {
  ClusterStatus answers = admin.ask_replicas({{directory_group, Nodes(nodes.begin(), nodes.end())}},
                                             AskStatus{.measures_room = true}, timing::answer_wait);
  std::set<NodeId> fit;
  for (const auto& [node, status] : answers[directory_group]) {
    if (!level_of(status.version)) continue;
    if (!status.node || status.node->free_bytes >= HistoryShape().reserve_bytes) fit.insert(node);
  }
  return fit;
}

// The node that was last to take its place, if it has none of its data and is getting none. The
// directory does not count: it fits on a full disk.
std::optional<NodeId> given_up_for(const Catalog& catalog, NodeId leaving) {
  const auto successor = catalog.successors.find(leaving);
  if (successor == catalog.successors.end()) return std::nullopt;
  for (const auto& [id, group] : catalog.groups) {
    if (id != directory_group && std::ranges::count(replicas_of(group), successor->second) != 0)
      return std::nullopt;
  }
  return successor->second;
}

}  // namespace

// The cluster file is where an operator adds nodes. Each knows its own host best, and the directory
// keeps asking, so the file's word for that stands in only until the node has spoken.
Result<PutNodes> Admin::nodes_unknown_to(const Catalog& known) {
  const ClusterFile file = TRY(read_cluster_file(cluster().path));
  Nodes unplaced;
  for (const NodeEntry& node : file.nodes) {
    if (known.host_of(node.id).empty()) unplaced.push_back(node.id);
  }
  GroupStatus answers;
  if (!unplaced.empty()) {
    answers = ask_replicas({{directory_group, unplaced}}, AskStatus{},
                           timing::answer_wait)[directory_group];
  }
  PutNodes news;
  for (const NodeEntry& node : file.nodes) {
    PutNodes::Node put{node.id, node.rack};
    if (contains(unplaced, node.id)) put.host = host_of(node, answers);
    if (directory::is_news(known, put)) news.nodes.push_back(std::move(put));
  }
  return news;
}

Result<> Admin::learn_nodes() {
  PutNodes news = TRY(nodes_unknown_to(*TRY(catalog(patience_))));
  return news.nodes.empty() ? Result<>() : change(std::move(news));
}

// A group's first term needs its whole roster, so only nodes that answer and have room are chosen.
Result<std::vector<Nodes>> Admin::pick_rosters(std::size_t count,
                                               const std::set<NodeId>& preferred) {
  std::set<NodeId> candidates = directory::nodes_of(*cached());
  while (candidates.size() >= roster_size) {
    std::vector<Nodes> rosters = choose_rosters(*cached(), candidates, count, preferred);
    std::set<NodeId> chosen;
    for (const Nodes& roster : rosters) chosen.insert(roster.begin(), roster.end());
    const std::set<NodeId> answered = fit_to_join(*this, chosen);
    if (answered == chosen) return rosters;
    std::erase_if(candidates,
                  [&](NodeId node) { return chosen.contains(node) && !answered.contains(node); });
  }
  return fail(
      link_->explain({ErrorCode::unavailable,
                      "a new group needs three running nodes with room, and there are fewer"}));
}

Result<> Admin::create_dataset(const std::string& name, bool archive, const DatasetOptions& options,
                               std::size_t groups) {
  const CatalogPtr known = TRY(catalog(patience_));
  if (known->find(name) != nullptr) {
    return fail(ErrorCode::invalid, "dataset '{}' exists already", name);
  }
  if (groups == 0 || groups > known->racks.size()) {
    return fail(ErrorCode::usage, "this cluster can give a dataset from 1 to {} groups",
                known->racks.size());
  }
  // Spares stay spare while other nodes are as far apart.
  const std::vector<Nodes> rosters = TRY(pick_rosters(groups, directory::nodes_in_use(*known)));
  const bool has_tier = !options.tier.value_or("").empty();
  TRY(change(CreateDataset{name, archive, options, rosters, free_group_id(*this)}));
  TRY(await_made(name));
  return has_tier ? try_tier(name) : Result<>();
}

Result<> Admin::await_made(const std::string& name) {
  constexpr Duration start_wait = 3s;  // Clocks that are in doubt may take for ever.
  TRY(await_state(name, Dataset::State::open));
  const CatalogPtr made = cached();
  const Dataset& dataset = *TRY(made->dataset(name));
  const Uptime deadline = link_->now().steady + start_wait;
  while (!dataset.archive && !show_clock_to(*made, dataset.groups) &&
         link_->now().steady < deadline)
    std::this_thread::sleep_for(timing::poll_pause);
  return {};
}

// C2. A new group takes no time until a client has shown its own.
bool Admin::show_clock_to(const Catalog& catalog, const std::vector<GroupId>& groups) {
  std::map<GroupId, Nodes> replicas;
  for (const GroupId id : groups) replicas[id] = replicas_of(catalog.groups.at(id));
  const ClusterStatus answers = ask_replicas(replicas, AskStatus{}, directory::timing::brief_wait);
  return std::ranges::all_of(answers, [](const auto& group) {
    return std::ranges::none_of(
        group.second, [](const auto& each) { return each.second.frontier == beginning_of_time; });
  });
}

Result<GroupId> Admin::add_group(const std::string& dataset, const std::string& sensor_class) {
  TRY(learn_nodes());
  const std::set<NodeId> spares = fit_to_join(*this, spares_of(*cached()));
  AddGroup request{.dataset = dataset, .sensor_class = sensor_class};
  if (spares.size() < roster_size && sensor_class != default_class)
    return form_group(request, directory::nodes_in_use(*cached()));
  if (spares.size() < roster_size) {
    return fail(
        ErrorCode::unavailable,
        "a new group needs three running spares with room; add nodes to the cluster file and start "
        "them");
  }
  // Where the spares are close together, it borrows nodes in use. The directory then moves their
  // other groups to the spares that are left, if those can take them.
  request.spares.assign(spares.begin(), spares.end());
  return form_group(request, spares);
}

Result<> Admin::set_class(const std::string& dataset, const LatenessClass& wanted,
                          std::size_t groups) {
  const CatalogPtr known = TRY(catalog(patience_));
  if (groups == 0 || groups > known->racks.size()) {
    return fail(ErrorCode::usage, "this cluster can give a class from 1 to {} groups",
                known->racks.size());
  }
  std::size_t count = 0;
  if (TRY(known->dataset(dataset))->lateness_of_class(wanted.name)) {
    TRY(change(SetDataset{dataset, {.lateness = wanted.lateness, .sensor_class = wanted.name}}));
    // The command that made it may have been interrupted.
    for (const auto& [id, group] : known->groups) {
      if (group.dataset != dataset || group.sensor_class != wanted.name || group.removed) continue;
      TRY(await_ready(id));
      ++count;
    }
  }
  for (; count < groups; ++count) {
    TRY(form_group({.dataset = dataset, .sensor_class = wanted.name, .lateness = wanted.lateness},
                   directory::nodes_in_use(*known)));
  }
  return await_settings(dataset);
}

Result<GroupId> Admin::form_group(AddGroup request, const std::set<NodeId>& preferred) {
  const std::string& dataset = request.dataset;
  const Nodes& roster = request.roster = TRY(pick_rosters(1, preferred)).front();
  const auto unchosen =
      std::ranges::remove_if(request.spares, [&](NodeId node) { return !contains(roster, node); });
  request.spares.erase(unchosen.begin(), unchosen.end());
  request.least_group_id = free_group_id(*this);
  TRY(change(request));
  GroupId added{};
  const CatalogPtr catalog = cached();
  for (const auto& [id, group] : catalog->groups) {
    if (group.dataset == dataset && std::ranges::equal(group.roster, roster)) added = id;
  }
  TRY(await_ready(added));
  if (cached()->find(added) == nullptr) {
    return fail(ErrorCode::not_found, "dataset '{}' was dropped", dataset);
  }
  return added;
}

Result<> Admin::await_ready(GroupId group) {
  return await_catalog("adding " + describe_group(group), [&](const Catalog& latest) {
    if (latest.find(group) == nullptr || latest.find(group)->state == Group::State::ready)
      return true;
    show_clock_to(latest, {group});
    return false;
  });
}

Result<std::vector<MoveSensors::Move>> Admin::rebalance(const std::string& dataset) {
  TRY(learn_nodes());
  const CatalogPtr known = cached();
  std::vector<MoveSensors::Move> moves = TRY(directory::plan_rebalance(
      *known, *TRY(known->dataset(dataset)), directory::traffic_of(status())));
  TRY(move_within_classes(dataset, moves));
  return moves;
}

Result<> Admin::move_sensors(const std::string& dataset, std::span<const MoveSensors::Move> moves,
                             bool keeps_classes) {
  while (!moves.empty()) {
    const auto some = moves.first(std::min(moves_per_request, moves.size()));
    TRY(change(MoveSensors{dataset, {some.begin(), some.end()}, keeps_classes}));
    moves = moves.subspan(some.size());
  }
  return {};
}

Result<> Admin::replace(NodeId leaving, std::optional<NodeId> joining) {
  const CatalogPtr known = TRY(catalog());
  std::map<GroupId, Nodes> affected;
  for (const auto& [id, group] : known->groups) {
    if (std::ranges::count(group.roster, leaving) != 0) affected[id] = replicas_of(group);
    if (group.replacement && group.replacement->joining == leaving &&
        group.replacement->cause == Group::Replacement::Cause::spread) {
      return fail(ErrorCode::unsafe,
                  "node {} is taking a replica of {}; wait until `status` shows it done",
                  raw(leaving), describe_group(id));
    }
  }
  if (affected.empty()) {
    return fail(ErrorCode::not_found, "node {} has no replica to replace", raw(leaving));
  }
  ClusterStatus statuses = link_->poll(affected, AskStatus{}, 2 * timing::answer_wait);
  for (const auto& [id, status] : statuses) {
    const Group& group = known->groups.at(id);
    Result<> safe = check_not_restoring(*known, group);
    if (safe) safe = check_can_replace(group, status, leaving);
    if (safe) safe = check_stayers_reach_the_tier(status, leaving, replicas_of(group));
    if (!safe && TRY(catalog())->find(id) != nullptr) return fail(safe.error());
  }
  TRY(learn_nodes());
  std::set<NodeId> candidates = joining ? std::set{*joining} : directory::nodes_of(*cached());
  candidates.erase(leaving);
  ClusterStatus answers =
      ask_replicas({{directory_group, Nodes(candidates.begin(), candidates.end())}},
                   AskStatus{.measures_room = true}, timing::answer_wait);
  candidates.clear();
  RoomForACopy room;
  FeatureLevel needed{};
  for (const auto& [id, status] : statuses) needed = std::max(needed, level_reached(status));
  if (joining) TRY(check_have_level(needed, answers[directory_group]));
  for (const auto& [node, answer] : answers[directory_group]) {
    if (level_of(answer.version) >= needed) candidates.insert(node);
    if (answer.node) room.free_bytes[node] = answer.node->free_bytes;
  }
  if (joining && !candidates.contains(*joining)) {
    return fail(ErrorCode::unsafe, "node {} cannot take its place: it is not another running node",
                raw(*joining));
  }
  if (const auto failed = given_up_for(*known, leaving); failed && !joining) {
    const auto is_another = [&](NodeId node) {
      return node != failed && candidates.contains(node);
    };
    if (std::ranges::any_of(spares_of(*cached()), is_another)) candidates.erase(*failed);
  }
  const auto choose = [&](const Catalog& latest, const Group& group,
                          RoomForACopy& left) -> Result<NodeId> {
    const GroupStatus& status = statuses[group.id];
    left.fit_to(group.id, status);
    for (const auto& [node, replica] : status) {
      if (group.replacement && node == group.replacement->joining && left.free_bytes.contains(node))
        left.free_bytes[node] += replica.stored_bytes;  // It has begun this very copy.
    }
    const NodeId chosen =
        joining ? *joining : TRY(choose_replacement(latest, group, leaving, candidates, left));
    if (!left.fits(chosen)) {
      return fail(ErrorCode::unsafe, "node {} has no room for a copy of {}", raw(chosen),
                  describe_group(group.id));
    }
    left.deduct(chosen, left.size);
    return chosen;
  };
  // Nothing is begun unless all of it fits.
  const CatalogPtr before = cached();
  for (RoomForACopy left = room; const auto& [id, replicas] : affected) {
    if (const Group* group = before->find(id)) TRY(choose(*before, *group, left));
  }
  // Groups of live datasets come first, so theirs are the racks that decide.
  for (const auto& [id, replicas] : affected) {
    const CatalogPtr latest = cached();
    if (latest->find(id) == nullptr) continue;  // Its dataset was dropped.
    const Group& group = latest->groups.at(id);
    const NodeId chosen = TRY(choose(*latest, group, room));
    const Result<> begun = change(
        ReplaceReplica{id, leaving, chosen, std::make_optional(known->groups.at(id).replacement)});
    if (!begun && cached()->find(id) != nullptr) return fail(begun.error());
  }
  return {};
}

}  // namespace freezeframe
