#include "directory/health.h"

#include <algorithm>

#include "base/fail.h"
#include "base/version.h"
#include "directory/ability.h"
#include "directory/placement.h"
#include "directory/replacements.h"
#include "directory/spreading.h"
#include "history/shape.h"
#include "wire/message.h"

namespace freezeframe {

bool is_verified(const ReplicaStatus& replica) {
  using Role = ReplicaStatus::Role;
  return replica.config && (replica.role == Role::member || replica.role == Role::learner);
}

void discount_if_foreign(ReplicaStatus& replica, Life life) {
  if (!differ(replica.life, life)) return;
  replica = {.role = ReplicaStatus::Role::failed,
             .clock = replica.clock,
             .trouble =
                 "its folder is from another life of the cluster or of the dataset; stop the "
                 "node, and move that folder away",
             .version = replica.version};
}

void discount_strangers(GroupStatus& status, Life life) {
  const Config* highest = nullptr;
  for (auto& [node, replica] : status) {
    discount_if_foreign(replica, life);
    if (!replica.intact || !replica.config) continue;
    if (highest == nullptr || replica.config->term > highest->term) highest = &*replica.config;
  }
  if (highest == nullptr) return;
  for (auto& [node, replica] : status) {
    if (!replica.config || highest->continues({node, replica.config->term}, replica.branch))
      continue;
    replica.intact = false;
    if (is_verified(replica)) replica.role = ReplicaStatus::Role::recovering;
  }
}

const ReplicaStatus* best_informed(const GroupStatus& status) {
  const auto epoch = [](const ReplicaStatus& each) { return Epoch{each.config->term, each.view}; };
  const ReplicaStatus* best = nullptr;
  for (const auto& [node, replica] : status) {
    if (is_verified(replica) && (best == nullptr || epoch(*best) < epoch(replica))) best = &replica;
  }
  return best;
}

Instant frontier_of(const GroupStatus& status) {
  Instant frontier = beginning_of_time;
  for (const auto& [node, replica] : status) {
    if (is_verified(replica)) frontier = std::max(frontier, replica.frontier);
  }
  return frontier;
}

Nodes replicas_of(const Group& group) {
  Nodes replicas(group.roster.begin(), group.roster.end());
  if (group.replacement) replicas.push_back(group.replacement->joining);
  return replicas;
}

bool is_lagging(const GroupStatus& status, NodeId node) {
  return status.contains(node) && std::ranges::any_of(status, [node](const auto& peer) {
           return contains(peer.second.lagging, node);
         });
}

bool directory_trusts_disks(const Catalog& catalog) {
  return std::ranges::any_of(catalog.datasets,
                             [](const auto& each) { return each.second.trusts_disks; });
}

std::string describe_group(GroupId group) {
  return group == directory_group ? "the directory" : fmt::format("group {}", raw(group));
}

Result<> check_can_replace(const Group& group, const GroupStatus& status, NodeId leaving) {
  // A replacement under way cannot end while a replica that stays is silent, so that one goes
  // first. One that only spreads the copies gives way to any.
  if (group.replacement && group.replacement->cause != Group::Replacement::Cause::spread &&
      group.replacement->leaving != leaving && status.contains(leaving)) {
    return fail(ErrorCode::unsafe,
                "{} is still replacing node {}; wait until `status` shows it done",
                describe_group(group.id), raw(group.replacement->leaving));
  }
  for (const NodeId node : group.roster) {
    if (node == leaving) continue;
    const auto found = status.find(node);
    if (found != status.end() && is_verified(found->second)) continue;
    return fail(ErrorCode::unsafe,
                "without node {}, {} would have no majority, because node {} {}; bring that node "
                "back, or replace it first",
                raw(leaving), describe_group(group.id), raw(node),
                found == status.end() ? "does not answer" : "has not caught up");
  }
  return {};
}

Result<> check_not_restoring(const Catalog& catalog, const Group& group) {
  if (!catalog.is_restoring(group)) return {};
  return fail(ErrorCode::unsafe,
              "{} cannot be moved while '{}' is being restored. If that restore was interrupted, "
              "run it again, or drop the dataset",
              describe_group(group.id), group.dataset);
}

std::optional<FeatureLevel> level_of(std::string_view version) {
  if (version == release_version()) return own_level;
  const std::pair<int, int> release = release_in(version);
  if (release < std::pair(0, 8)) return std::nullopt;
  if (release == std::pair(0, 8)) return FeatureLevel::release_0_8;
  if (release == std::pair(0, 9)) return FeatureLevel::release_0_9;
  return release == std::pair(0, 10) ? FeatureLevel::release_0_10 : FeatureLevel::release_0_11;
}

FeatureLevel level_reached(const GroupStatus& status) {
  FeatureLevel level{};
  for (const auto& [node, replica] : status) {
    if (replica.config) level = std::max(level, replica.config->level);
  }
  return level;
}

Result<> check_have_level(FeatureLevel level, const GroupStatus& status) {
  for (const auto& [node, replica] : status) {
    if (level_of(replica.version) >= level) continue;
    return fail(ErrorCode::unsafe, "node {} runs {}, which is too old; upgrade it first", raw(node),
                replica.version.empty() ? "0.1.0" : replica.version);
  }
  return {};
}

Nodes unheard_by(const ReplicaStatus& replica) {
  Nodes nodes;
  std::ranges::copy_if(replica.unheard, std::back_inserter(nodes), [&](NodeId node) {
    return replica.config && contains(replica.config->roster, node);
  });
  return nodes;
}

bool is_cut_off(const ReplicaStatus& replica) {
  return unheard_by(replica).size() + 1 >= directory::roster_size;
}

Result<> check_stayers_reach_the_tier(const GroupStatus& status, NodeId leaving,
                                      const Nodes& stayers) {
  const directory::Ability leaver = directory::ability_of(status, leaving);
  if (!leaver.answers || leaver.lacks_tier) return {};
  for (const NodeId node : stayers) {
    if (!directory::ability_of(status, node).lacks_tier) continue;
    return fail(ErrorCode::unsafe,
                "node {} can read history that node {} cannot, since that has not reached the "
                "tier. Give every node the tier's mount or credential; `status` says what is wrong",
                raw(leaving), raw(node));
  }
  return {};
}

std::uint64_t size_of_a_copy(const GroupStatus& status) {
  std::uint64_t size = 0;
  for (const auto& [node, replica] : status) size = std::max(size, replica.stored_bytes);
  return size;
}

// The directory works on a full disk.
void RoomForACopy::fit_to(GroupId group, const GroupStatus& status) {
  size = size_of_a_copy(status);
  least = group == directory_group ? 0 : HistoryShape().reserve_bytes;
}

void RoomForACopy::deduct(NodeId node, std::uint64_t bytes) {
  if (const auto free = free_bytes.find(node); free != free_bytes.end())
    free->second -= std::min(free->second, bytes);
}

bool RoomForACopy::fits(NodeId node) const {
  return !free_bytes.contains(node) || free_bytes.at(node) >= std::max(size, least);
}

bool RoomForACopy::is_ample(NodeId node) const {
  return !free_bytes.contains(node) ||
         directory::has_room_for(size, {.free_bytes = free_bytes.at(node)});
}

Result<NodeId> choose_replacement(const Catalog& catalog, const Group& group, NodeId leaving,
                                  const std::set<NodeId>& running, const RoomForACopy& room) {
  return directory::ReplacementPlanner(catalog, running, room).choose(catalog, group, leaving);
}

}  // namespace freezeframe
