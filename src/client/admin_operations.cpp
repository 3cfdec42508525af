// The part of Admin that concerns nodes: making the cluster, growing it and replacing replicas.
#include <fmt/format.h>

#include <thread>

#include "base/fail.h"
#include "client/admin.h"
#include "client/directory_link.h"
#include "directory/placement.h"

namespace freezeframe {
namespace {

using directory::choose_rosters;
using directory::roster_size;
using directory::spares_of;

constexpr Duration round_wait = 500ms;
constexpr Duration round_pause = 5ms;

// A replica that takes longer is copying, or waits for an operator. `status` shows which.
constexpr Duration verify_wait = 5s;

constexpr std::size_t moves_per_request = 2000;

std::set<NodeId> nodes_in(const ClusterFile& cluster) {
  std::set<NodeId> nodes;
  for (const NodeEntry& node : cluster.nodes) nodes.insert(node.id);
  return nodes;
}

std::set<NodeId> first_of(const std::set<NodeId>& nodes, std::size_t count) {
  return {nodes.begin(), std::next(nodes.begin(), std::ptrdiff_t(std::min(count, nodes.size())))};
}

bool has_formed(const GroupStatus& status) {
  return std::ranges::any_of(status, [](const auto& each) {
    return each.second.config && each.second.config->term != Term{};
  });
}

Error silence_of(const Nodes& nodes, const GroupStatus& status) {
  std::vector<std::uint32_t> silent;
  for (const NodeId node : nodes) {
    if (!status.contains(node)) silent.push_back(raw(node));
  }
  return {ErrorCode::unavailable,
          fmt::format("a new cluster needs every node running, and these do not answer: {}",
                      fmt::join(silent, ", "))};
}

}  // namespace

Result<> Admin::bootstrap(std::size_t groups, const DatasetOptions& live) {
  const std::set<NodeId> nodes = nodes_in(cluster());
  if (groups == 0 || nodes.size() < roster_size) {
    return fail(ErrorCode::usage, "a cluster needs at least one group and three nodes");
  }
  TRY(make_directory());
  TRY(catalog(patience_));
  TRY(learn_nodes());
  if (cached()->find("live") == nullptr) {
    const std::set<NodeId> first = first_of(nodes, groups * roster_size);
    const Result<> made =
        change(CreateDataset{"live", false, live, choose_rosters(*cached(), first, groups)});
    // Someone else may be doing the same.
    if (!made && cached()->find("live") == nullptr) return made;
  }
  TRY(await_state("live", Dataset::State::open));
  await_replicas();
  return {};
}

// A second directory would give out the ids of the first one's sensors again. So every node must
// say that it has seen none, and has no data either.
Result<> Admin::make_directory() {
  const std::set<NodeId> ids = nodes_in(cluster());
  const Nodes nodes(ids.begin(), ids.end());
  std::map<GroupId, Nodes> asked{{directory_group, nodes}, {GroupId{0}, nodes}};
  for (std::uint32_t i = roster_size; i < nodes.size(); ++i) {
    asked[static_cast<GroupId>(i / roster_size)].push_back(nodes[i]);
  }
  const Uptime deadline = link_->now().steady + patience_.load();
  while (true) {
    ClusterStatus status = link_->poll(asked, AskStatus{}, round_wait);
    if (has_formed(status[directory_group])) return {};
    const auto silent = std::ranges::find_if(
        asked, [&](const auto& each) { return status[each.first].size() < each.second.size(); });
    if (silent == asked.end()) {
      if (std::ranges::any_of(status, [](const auto& each) { return has_formed(each.second); })) {
        return fail(ErrorCode::lost,
                    "the nodes hold data, but none has the directory; restore the data folders of "
                    "its nodes (see docs/operations.md)");
      }
      const Nodes roster(nodes.begin(), nodes.begin() + roster_size);
      const Create create{first_config(roster, {.version = 1, .kind = DatasetKind::archive})};
      const ClusterStatus made = link_->poll({{directory_group, roster}}, create, round_wait);
      if (made.at(directory_group).size() == roster_size) return {};
    } else if (link_->now().steady >= deadline) {
      return fail(link_->explain(silence_of(silent->second, status[silent->first])));
    }
    std::this_thread::sleep_for(round_pause);
  }
}

// The cluster file is where an operator adds nodes.
Result<> Admin::learn_nodes() {
  const CatalogPtr known = TRY(catalog(patience_));
  PutNodes news;
  const ClusterFile file = TRY(read_cluster_file(cluster().path));
  for (const NodeEntry& node : file.nodes) {
    const auto rack = known->racks.find(node.id);
    if (rack == known->racks.end() || rack->second != node.rack) {
      news.nodes.push_back({node.id, node.rack});
    }
  }
  return news.nodes.empty() ? Result<>() : change(std::move(news));
}

void Admin::await_replicas() {
  const Uptime deadline = link_->now().steady + verify_wait;
  const auto all_verified = [](const auto& group) {
    return std::ranges::all_of(group.second, [](const auto& each) {
      return is_verified(each.second) || each.second.role == ReplicaStatus::Role::retired;
    });
  };
  while (!std::ranges::all_of(status(round_wait), all_verified) && link_->now().steady < deadline) {
    std::this_thread::sleep_for(round_pause);
  }
}

// A group's first term needs its whole roster, so only nodes that answer are chosen.
Result<std::vector<Nodes>> Admin::pick_rosters(std::set<NodeId> candidates, std::size_t count) {
  while (candidates.size() >= roster_size) {
    std::vector<Nodes> rosters = choose_rosters(*cached(), candidates, count);
    std::set<NodeId> chosen;
    for (const Nodes& roster : rosters) chosen.insert(roster.begin(), roster.end());
    const std::set<NodeId> answered = running(chosen, round_wait);
    if (answered == chosen) return rosters;
    std::erase_if(candidates,
                  [&](NodeId node) { return chosen.contains(node) && !answered.contains(node); });
  }
  return fail(link_->explain(
      {ErrorCode::unavailable, "a new group needs three running nodes, and there are fewer"}));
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
  // Spares stay spare while there are other nodes.
  std::set<NodeId> all;
  for (const auto& [node, rack] : known->racks) all.insert(node);
  std::set<NodeId> in_use = all;
  for (const NodeId spare : spares_of(*known)) in_use.erase(spare);
  Result<std::vector<Nodes>> rosters = pick_rosters(in_use, groups);
  if (!rosters) rosters = pick_rosters(all, groups);
  TRY(change(CreateDataset{name, archive, options, TRY(rosters)}));
  return await_state(name, Dataset::State::open);
}

Result<GroupId> Admin::add_group(const std::string& dataset) {
  TRY(learn_nodes());
  const Result<std::vector<Nodes>> rosters = pick_rosters(spares_of(*cached()), 1);
  if (!rosters) {
    return fail(ErrorCode::unavailable,
                "a new group needs three running spares; add nodes to the cluster file and start "
                "them");
  }
  const Nodes& roster = rosters->front();
  TRY(change(AddGroup{dataset, roster}));
  GroupId added{};
  const CatalogPtr catalog = cached();
  for (const auto& [id, group] : catalog->groups) {
    if (group.dataset == dataset && std::ranges::equal(group.roster, roster)) added = id;
  }
  TRY(await_catalog("adding " + describe_group(added), [&](const Catalog& latest) {
    return latest.groups.at(added).state == Group::State::ready;
  }));
  return added;
}

Result<std::vector<MoveSensors::Move>> Admin::rebalance(const std::string& dataset) {
  TRY(learn_nodes());
  const CatalogPtr known = cached();
  const std::vector<MoveSensors::Move> moves =
      TRY(directory::plan_rebalance(*known, *TRY(known->dataset(dataset))));
  for (std::size_t first = 0; first < moves.size(); first += moves_per_request) {
    const auto some =
        std::span(moves).subspan(first, std::min(moves_per_request, moves.size() - first));
    TRY(change(MoveSensors{dataset, {some.begin(), some.end()}}));
  }
  return moves;
}

Result<> Admin::replace(NodeId leaving, std::optional<NodeId> joining) {
  const CatalogPtr known = TRY(catalog());
  std::map<GroupId, Nodes> affected;
  for (const auto& [id, group] : known->groups) {
    if (std::ranges::count(group.roster, leaving) != 0) affected[id] = replicas_of(group);
  }
  if (affected.empty()) {
    return fail(ErrorCode::not_found, "node {} has no replica to replace", raw(leaving));
  }
  for (const auto& [id, status] : link_->poll(affected, AskStatus{}, 2 * round_wait)) {
    TRY(check_can_replace(known->groups.at(id), status, leaving));
  }
  TRY(learn_nodes());
  std::set<NodeId> candidates = joining ? std::set{*joining} : spares_of(*cached());
  if (known->successors.contains(leaving)) candidates.insert(known->successors.at(leaving));
  candidates.erase(leaving);
  candidates = running(candidates, round_wait);
  if (joining && !candidates.contains(*joining)) {
    return fail(ErrorCode::unsafe, "node {} cannot take its place: it is not another running node",
                raw(*joining));
  }
  // Groups of live datasets come first, so theirs are the racks that decide.
  for (const auto& [id, replicas] : affected) {
    const CatalogPtr latest = cached();
    const Group& group = latest->groups.at(id);
    const NodeId chosen =
        joining ? *joining : TRY(choose_replacement(*latest, group, leaving, candidates));
    TRY(change(ReplaceReplica{id, leaving, chosen}));
  }
  return {};
}

}  // namespace freezeframe
