#include "group/quorum.h"

namespace freezeframe::protocol {
namespace {

bool is_quorum_of(const Nodes& roster, const Voters& voters, bool trust_disks, bool none_is_old) {
  std::size_t present = 0;
  std::size_t verified = 0;
  std::size_t intact = 0;
  for (const Voter& voter : voters) {
    if (!contains(roster, voter.node)) continue;
    ++present;
    verified += voter.verified ? 1 : 0;
    intact += voter.intact ? 1 : 0;
  }
  const std::size_t majority = roster.size() / 2 + 1;
  if (verified >= majority) return true;
  // An unverified disk may be old, so every replica must speak. And if most disks are plainly
  // empty or damaged, the rest may be a learner's that never had the last saved batches.
  if ((present == roster.size() || none_is_old) && intact >= majority) return true;
  return trust_disks && present >= majority && intact > 0;
}

}  // namespace

bool is_quorum(const Config& config, const Voters& voters, bool trust_disks) {
  const bool none_is_old = config.settings.trusts_disks;  // S6
  return is_quorum_of(config.roster, voters, trust_disks, none_is_old) &&
         (!config.joint || is_quorum_of(config.next_roster, voters, trust_disks, none_is_old));
}

bool has_a_vote(const Config& config, NodeId node) {
  return contains(config.roster, node) || (config.joint && contains(config.next_roster, node));
}

bool may_propose(const Config& config, NodeId node) {
  return contains(config.roster, node) &&
         (config.next_roster.empty() || contains(config.next_roster, node));
}

bool may_vouch(const Config& accepted, Term promised, NodeId peer) {
  if (may_propose(accepted, peer)) return true;
  const bool can_tell = promised == accepted.term && accepted.level >= FeatureLevel::release_0_11;
  return contains(accepted.roster, peer) && (!accepted.joint || can_tell);
}

}  // namespace freezeframe::protocol
