#include "group/state.h"

#include <algorithm>

#include "group/timing.h"
#include "wire/message.h"

namespace freezeframe::protocol {

Duration ReplicaState::allowance() const {
  return spans_sites() ? 2 * round_trip + timing::jitter_between_sites : 0ns;
}

bool ReplicaState::active() const {
  return vote_synced && vote.accepted && vote.promised == vote.accepted->term &&
         has_name(vote.accepted->names, self, incarnation);
}

bool ReplicaState::working() const { return active() && current && current->term == vote.promised; }

bool ReplicaState::intact() const {
  // The store stops counting a stream once a later config has dropped it. That is no damage: a
  // clock stream has no records, and any other is dropped only beneath the base.
  const auto accounted_for = [this](const Stream& stream) {
    if (differs_from_cut(stream)) return false;
    const std::uint64_t count = store.held(stream.id).count;
    return count >= stream.cut.count || stream.slot == clock_slot ||
           (count == 0 && store.base() > stream.cut.seal);
  };
  // I4. It may have begun to fetch a branch of which it has accepted no config yet.
  return vote.accepted && !store.damaged() &&
         (!vote.accepted->recovery || vote.accepted->recovery->term == vote.origin.branch) &&
         (vote.overruled || std::ranges::all_of(vote.accepted->streams, accounted_for));
}

bool ReplicaState::holds_cuts(const Config& config) const {
  return std::ranges::all_of(config.streams, [this](const Stream& stream) {
    return store.held(stream.id).count >= stream.cut.count && !differs_from_cut(stream);
  });
}

const Config* ReplicaState::latest() const {
  if (committed && (!vote.accepted || committed->term >= vote.accepted->term)) return &*committed;
  return vote.accepted ? &*vote.accepted : nullptr;
}

bool ReplicaState::in_roster() const {
  const Config* config = latest();
  return config != nullptr &&
         (contains(config->roster, self) || contains(config->next_roster, self));
}

std::uint64_t ReplicaState::sensors_limit() const {
  const Listed* listed = listing.current(running);
  if (listed == nullptr) return sensors_max;
  return std::max(listed->sensors, latest() != nullptr ? latest()->sensors_claimed : 0);
}

Prefix ReplicaState::held(const Stream& stream) const {
  const Prefix prefix = store.held(stream.id);
  return prefix.count == 0 ? Prefix{0, stream.floor} : prefix;
}

void ReplicaState::send(Peer to, GroupMessage message) const {
  network.send(to, {group, std::move(message), shown_life});
}

void ReplicaState::send_to_others(const Nodes& nodes, GroupMessage message) const {
  const Message wrapped{group, std::move(message), shown_life};
  for (const NodeId node : nodes) {
    if (node != self) network.send(peer_of(node), wrapped);
  }
}

}  // namespace freezeframe::protocol
