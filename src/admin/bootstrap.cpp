// The part of Admin that makes a new cluster, and takes care never to make one twice.
#include <fmt/format.h>

#include <thread>

#include "admin/admin.h"
#include "admin/directory_link.h"
#include "admin/survey.h"
#include "admin/timing.h"
#include "base/fail.h"
#include "directory/placement.h"
#include "runtime/files/whole_file.h"

namespace freezeframe {
namespace {

using directory::choose_rosters;
using directory::roster_size;

// Nodes whose disks are all gone look new. This file, which has the cluster's id, says otherwise.
std::filesystem::path birth_record_of(const ClusterFile& cluster) {
  return std::filesystem::path(cluster.path).replace_extension("created");
}

bool was_created(const ClusterFile& cluster) {
  return read_whole_file(birth_record_of(cluster)).value_or("") == cluster.id + "\n";
}

Error directory_lost(const ClusterFile& cluster) {
  return {ErrorCode::lost,
          fmt::format("the cluster of {} has been used, but no node has its directory. Restore the "
                      "nodes' data folders (see 'A lost group' in docs/recovery.md); or, to start "
                      "again with nothing, remove them all and {}",
                      cluster.path.string(), birth_record_of(cluster).string())};
}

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

bool shows_data(const GroupStatus& status) {
  return std::ranges::any_of(status, [](const auto& each) { return each.second.node_was_used; });
}

// A client with no catalogue asks the first three nodes first. Everyone who makes the cluster at
// the same time must choose alike, so this goes only by the file and by what every node has said.
Nodes first_directory_roster(const ClusterFile& cluster, const GroupStatus& answers) {
  Catalog places;
  for (const NodeEntry& node : cluster.nodes) {
    places.racks[node.id] = node.rack;
    places.hosts[node.id] = host_of(node, answers);
  }
  const std::set<NodeId> nodes = nodes_in(cluster);
  Nodes roster = choose_rosters(places, nodes, 1, first_of(nodes, roster_size)).front();
  std::ranges::sort(roster);
  return roster;
}

// A folder that cannot be read may be whole.
Result<> check_folders_open(const GroupStatus& status) {
  for (const auto& [node, replica] : status) {
    if (replica.role != ReplicaStatus::Role::failed) continue;
    return fail(ErrorCode::unavailable,
                "node {} cannot open its data ({}). Check its folder's owner, permissions and disk",
                raw(node), replica.trouble);
  }
  return {};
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
  TRY(learn_nodes());
  if (!was_created(cluster())) {
    // It is a second guard, and the cluster file may be in a folder that cannot be written.
    std::ignore = replace_whole_file(birth_record_of(cluster()), cluster().id + "\n");
  }
  // One that records into another dataset has dropped this one, and wants to keep its spares.
  const CatalogPtr known = cached();
  if (known->find("live") == nullptr &&
      std::ranges::all_of(known->datasets, [](const auto& each) { return each.second.archive; })) {
    Result<> made =
        change(CreateDataset{"live", false, live, choose_rosters(*cached(), nodes, groups)});
    // Someone else may be doing the same.
    if (!made && cached()->find("live") == nullptr) return made;
  }
  if (cached()->find("live") != nullptr) TRY(await_made("live"));
  await_replicas();
  return {};
}

// A second directory would give out the ids of the first one's sensors again. So every node must
// say that it has seen none, and has no data either.
Result<> Admin::make_directory() {
  const std::set<NodeId> ids = nodes_in(cluster());
  const Nodes nodes(ids.begin(), ids.end());
  const Uptime deadline = link_->now().steady + patience_.load();
  while (true) {
    ClusterStatus status =
        link_->poll({{directory_group, nodes}}, AskStatus{}, timing::answer_wait);
    if (has_formed(status[directory_group])) return {};
    if (status[directory_group].size() == nodes.size()) {
      TRY(check_folders_open(status[directory_group]));
      if (was_created(cluster()) || shows_data(status[directory_group])) {
        return fail(directory_lost(cluster()));
      }
      const Nodes roster = first_directory_roster(cluster(), status[directory_group]);
      const Create create{first_config(roster, {.version = 1, .kind = DatasetKind::archive})};
      const ClusterStatus made =
          link_->poll({{directory_group, roster}}, create, timing::answer_wait);
      if (made.at(directory_group).size() == roster_size) return {};
    } else if (link_->now().steady >= deadline) {
      return fail(link_->explain(silence_of(nodes, status[directory_group])));
    }
    std::this_thread::sleep_for(timing::poll_pause);
  }
}

Error Admin::explain_no_catalog(Error error) {
  const std::set<NodeId> ids = nodes_in(cluster());
  const GroupStatus status = link_->poll({{directory_group, Nodes(ids.begin(), ids.end())}},
                                         AskStatus{}, timing::answer_wait)[directory_group];
  const auto has_none = [](const auto& each) {
    return each.second.role == ReplicaStatus::Role::absent;
  };
  if (status.size() < ids.size() || !std::ranges::all_of(status, has_none)) return error;
  if (was_created(cluster())) return directory_lost(cluster());
  return {ErrorCode::not_found,
          "no node has a directory. If the cluster is new, run `freezeframe init HOSTS --create`"};
}

void Admin::await_replicas() {
  const Uptime deadline = link_->now().steady + timing::verify_wait;
  const auto all_verified = [](const auto& group) {
    return std::ranges::all_of(group.second, [](const auto& each) {
      return is_verified(each.second) || each.second.role == ReplicaStatus::Role::retired;
    });
  };
  while (!std::ranges::all_of(status(timing::answer_wait), all_verified) &&
         link_->now().steady < deadline) {
    std::this_thread::sleep_for(timing::poll_pause);
  }
}

}  // namespace freezeframe
