#include "directory/ability.h"

#include <algorithm>

#include "directory/timing.h"
#include "group/unfetched.h"
#include "history/timing.h"

namespace freezeframe::directory {
namespace {

using storage::Spans;

// Each replica moves its own horizon, a step at a time. So a longer retention leaves any of them
// with up to a step more than the others, which had expired and which nobody else fetches.
constexpr Duration horizons_differ = 2 * storage::timing::brief_retention;

// A replica of release 0.10.0 does not compare its clock with its peers', but the frontier shows.
bool is_clock_behind(const ReplicaStatus& replica) {
  const Settings& settings = replica.config->settings;
  return settings.kind == DatasetKind::live &&
         (replica.clock_behind > settings.max_skew ||
          replica.clock + 2 * settings.max_skew < replica.frontier);
}

// Those that the leavers have, and the others have deleted. One that is fetching may only list
// them.
Spans kept_only_by(const Abilities& replicas, const Nodes& leavers) {
  Spans nowhere_else{{beginning_of_time, end_of_time}};
  for (const auto& [node, replica] : replicas) {
    if (replica.has_fetched && !contains(leavers, node))
      nowhere_else = storage::common(nowhere_else, replica.deleted);
  }
  Spans kept;
  for (const auto& [node, replica] : replicas) {
    if (!replica.answers || !contains(leavers, node)) continue;
    Spans spans = storage::without(nowhere_else, replica.deleted);
    kept = storage::either(kept, storage::common(spans, replica.held));
    std::erase_if(spans, [](Hold span) { return span.to <= span.from + horizons_differ; });
    kept = storage::either(kept, spans);
  }
  return kept;
}

}  // namespace

Ability ability_of(const GroupStatus& status, NodeId node) {
  const auto found = status.find(node);
  if (found == status.end()) return {};
  const ReplicaStatus& replica = found->second;
  const std::optional<TierStatus>& tier = replica.tier;
  Ability ability{.lacks_tier = tier && !tier->has_all_files &&
                                (tier->failing || tier->settings_version == 0)};
  if (!is_verified(replica)) return ability;
  const bool trails = replica.role == ReplicaStatus::Role::learner &&
                      replica.frontier < frontier_of(status) - timing::trails_after;
  ability.votes =
      !replica.full && !trails && !is_lagging(status, node) && unheard_by(replica).empty();
  ability.keeps_time = !is_clock_behind(replica);
  ability.answers = true;
  ability.has_fetched = !has_unfetched(replica);
  if (replica.keeping && replica.keeping->inventory)
    ability.deleted = replica.keeping->inventory->without_records;
  ability.held = storage::merged(replica.config->settings.holds);
  return ability;
}

Abilities abilities_of(const GroupStatus& status, std::span<const NodeId> nodes) {
  Abilities abilities;
  for (const NodeId node : nodes) abilities[node] = ability_of(status, node);
  return abilities;
}

std::optional<Shortfall> shortfall_without(const Abilities& replicas, const Nodes& leavers) {
  const auto is_any = [&](bool leaving, auto test) {
    return std::ranges::any_of(replicas, [&](const auto& each) {
      return each.second.answers && contains(leavers, each.first) == leaving && test(each.second);
    });
  };
  // If all are fetching, any node may have the only copy, in the roster or out of it.
  if (!is_any(false, std::mem_fn(&Ability::has_fetched))) return {{Shortfall::Cause::unfetched}};
  const auto has_tier = [](const Ability& replica) { return !replica.lacks_tier; };
  if (is_any(true, has_tier) && !is_any(false, has_tier)) return {{Shortfall::Cause::tier}};
  if (const Spans kept = kept_only_by(replicas, leavers); !kept.empty())
    return {{Shortfall::Cause::deleted, kept.front()}};
  return std::nullopt;
}

}  // namespace freezeframe::directory
