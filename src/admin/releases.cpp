#include "admin/releases.h"

#include <set>
#include <sstream>

#include "admin/survey.h"
#include "base/fail.h"

namespace freezeframe {

std::pair<int, int> release_in(const std::string& version) {
  std::pair<int, int> runs;
  char point = 0;
  std::istringstream(version) >> runs.first >> point >> runs.second;
  return runs;
}

bool is_at_least(std::pair<int, int> release, const std::string& version) {
  return release_in(version) >= release;
}

Result<> check_upgraded_to(std::pair<int, int> release, const ClusterStatus& status) {
  for (const auto& [group, replicas] : status) {
    for (const auto& [node, replica] : replicas) {
      if (is_at_least(release, version_of(replica))) continue;
      return fail(ErrorCode::unsafe, "node {} runs {}; upgrade the nodes first", raw(node),
                  version_of(replica));
    }
  }
  return {};
}

Result<> check_silent_are_upgraded(const std::map<GroupId, Nodes>& replicas,
                                   const ClusterStatus& status) {
  std::set<NodeId> unknown;
  for (const auto& [group, nodes] : replicas) unknown.insert(nodes.begin(), nodes.end());
  for (const auto& [group, answers] : status) {
    for (const auto& [node, replica] : answers) {
      unknown.erase(node);
      for (const NodeId peer : replica.know_tolerances) unknown.erase(peer);
    }
  }
  if (unknown.empty()) return {};
  return fail(ErrorCode::unsafe,
              "node {} does not answer, and may run an earlier release; start it, or replace it",
              raw(*unknown.begin()));
}

Result<bool> all_know_wide_rows(const Catalog& catalog, const Dataset& dataset,
                                const ClusterStatus& status) {
  TRY(check_upgraded_to({0, 4}, status));
  std::set<NodeId> answered;
  std::set<NodeId> know;
  for (const auto& [group, replicas] : status) {
    for (const auto& [node, replica] : replicas) {
      answered.insert(node);
      know.insert(replica.know_wide_rows.begin(), replica.know_wide_rows.end());
    }
  }
  bool all = true;
  for (const GroupId group : dataset.groups) {
    for (const NodeId node : replicas_of(catalog.groups.at(group))) {
      if (know.contains(node)) continue;
      all = false;
      if (answered.contains(node)) continue;
      return fail(ErrorCode::unsafe,
                  "node {} does not answer, and may run a release before 0.4.0; start it, or "
                  "replace it",
                  raw(node));
    }
  }
  return all;
}

bool all_know(Nodes ReplicaStatus::*list, const Catalog& catalog, const Dataset& dataset,
              const ClusterStatus& status) {
  std::set<NodeId> know;
  for (const auto& [group, replicas] : status) {
    for (const auto& [node, replica] : replicas)
      know.insert((replica.*list).begin(), (replica.*list).end());
  }
  return std::ranges::all_of(dataset.groups, [&](GroupId group) {
    return std::ranges::all_of(replicas_of(catalog.groups.at(group)),
                               [&](NodeId node) { return know.contains(node); });
  });
}

}  // namespace freezeframe
