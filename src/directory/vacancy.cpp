#include "directory/vacancy.h"

#include <algorithm>

#include "directory/ability.h"
#include "directory/placement.h"
#include "directory/timing.h"
#include "group/unfetched.h"

namespace freezeframe::directory {

// An archive takes no records that could not wait, and its newcomer copies everything first. A
// removed group takes none either, but every picture needs it.
Duration vote_wait(const Catalog& catalog, const Group& group) {
  if (!catalog.replace_after) return timing::give_up_after;
  const Duration after = *catalog.replace_after;
  const Dataset* dataset = catalog.find(group.dataset);
  if (dataset != nullptr && dataset->archive) return after;
  return std::max(std::min(after, timing::vote_wait_min), after / timing::vote_waits_per_copy);
}

bool is_limping(const GroupStatus& status, NodeId node) {
  const auto says_so = [node](const auto& each) {
    return is_verified(each.second) && contains(each.second.limping, node);
  };
  return std::ranges::count_if(status, says_so) >= std::ptrdiff_t{roster_size} - 1;
}

Duration unheard_by_peers(const GroupStatus& status, NodeId node) {
  Duration least = Duration::max();
  std::size_t peers = 0;
  for (const auto& [peer, replica] : status) {
    if (peer == node || !is_verified(replica) || !contains(replica.config->roster, node)) continue;
    const auto place = std::ranges::find(replica.unheard, node) - replica.unheard.begin();
    const bool is_unheard =
        place < std::min(std::ssize(replica.unheard), std::ssize(replica.unheard_for));
    least = std::min(least, is_unheard ? replica.unheard_for[place] : 0ns);
    ++peers;
  }
  return peers + 1 >= roster_size ? least : 0ns;
}

VacantPlace Vacancy::place(Now now) const {
  return {away(), filled_.joining, std::max<Duration>(until_ - now.steady, 0ns)};
}

void Vacancy::on_status(NodeId from, const ReplicaStatus& status) {
  if (from == away()) is_back_ = status.role != ReplicaStatus::Role::failed && !status.full;
}

bool Vacancy::review(const Group& group, const GroupStatus& status, Now now) {
  if (!contains(replicas_of(group), filled_.joining)) return false;
  for (const NodeId node : group.roster) {
    if (node == away() || node == filled_.joining) continue;
    history_is_needed_ |= !ability_of(status, node).has_fetched;
  }
  const auto newcomer = status.find(filled_.joining);
  return now.steady < until_ || group.replacement ||
         (newcomer != status.end() && has_unfetched(newcomer->second));
}

Duration Vacancy::history_can_wait(NodeId node, Now now) const {
  return node != filled_.joining || history_is_needed_ ? 0ns : place(now).left;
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
