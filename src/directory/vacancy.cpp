#include "directory/vacancy.h"

#include <algorithm>

#include "directory/placement.h"
#include "directory/timing.h"
#include "group/unfetched.h"

namespace freezeframe::directory {

// An archive takes no records that could not wait, and its newcomer copies everything first.
Duration vote_wait(const Catalog& catalog, const Group& group) {
  if (!catalog.replace_after) return timing::give_up_after;
  const Duration after = *catalog.replace_after;
  if (group.id != directory_group && !is_live(catalog, group)) return after;
  return std::max(std::min(after, timing::vote_wait_min), after / timing::vote_waits_per_copy);
}

bool is_limping(const GroupStatus& status, NodeId node) {
  const auto says_so = [node](const auto& each) {
    return is_verified(each.second) && contains(each.second.limping, node);
  };
  return std::ranges::count_if(status, says_so) >= std::ptrdiff_t{roster_size} - 1;
}

void Vacancy::on_status(NodeId from, const ReplicaStatus& status) {
  if (from == away()) is_back_ = status.role != ReplicaStatus::Role::failed && !status.full;
}

bool Vacancy::review(const Group& group, const GroupStatus& status, Now now) {
  if (!contains(replicas_of(group), filled_.joining)) return false;
  for (const NodeId node : group.roster) {
    if (node == away() || node == filled_.joining) continue;
    const auto found = status.find(node);
    history_is_needed_ |=
        found == status.end() || !is_verified(found->second) || has_unfetched(found->second);
  }
  const auto newcomer = status.find(filled_.joining);
  return now.steady < until_ || group.replacement ||
         (newcomer != status.end() && has_unfetched(newcomer->second));
}

Duration Vacancy::history_can_wait(NodeId node, Now now) const {
  if (node != filled_.joining || history_is_needed_) return 0ns;
  return std::max<Duration>(until_ - now.steady, 0ns);
}

std::optional<Group::Replacement> Vacancy::way_back(const Catalog& catalog, const Group& group,
                                                    const GroupStatus& status) const {
  if (!is_back_ || group.replacement || contains(replicas_of(group), away()) ||
      catalog.drained.contains(away()) || !check_can_replace(group, status, filled_.joining) ||
      !check_stayers_reach_the_tier(status, filled_.joining, replicas_of(group))) {
    return std::nullopt;
  }
  return Group::Replacement{filled_.joining, away(), Group::Replacement::Cause::spread};
}

}  // namespace freezeframe::directory
