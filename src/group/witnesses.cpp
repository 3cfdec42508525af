#include "group/witnesses.h"

#include <algorithm>
#include <utility>

#include "group/timing.h"

namespace freezeframe::protocol {

void Witnesses::hear(Peer client, Instant clock) { clients_[client].just_heard = clock; }

void Witnesses::forget(Peer client) {
  if (const auto known = clients_.find(client); known != clients_.end()) known->second.left = true;
}

void Witnesses::advance(Now now) {
  for (auto& [peer, client] : clients_) {
    const std::optional<Instant> clock = std::exchange(client.just_heard, std::nullopt);
    if (!clock) continue;
    client.offset = std::max(client.offset, offset_of(*clock, now));
    client.at = now.steady;
    if (!latest_ || client.offset > latest_->offset) latest_ = {peer, client.offset};
  }
  std::erase_if(clients_, [&](const auto& each) {
    return each.second.left || now.steady > each.second.at + timing::witness_stays;
  });
}

std::optional<Witnesses::Word> Witnesses::earliest_from(Duration offset) const {
  std::optional<Word> earliest;
  for (const auto& [peer, client] : clients_) {
    if (client.offset >= offset && (!earliest || client.offset < earliest->offset))
      earliest = {peer, client.offset};
  }
  return earliest;
}

}  // namespace freezeframe::protocol
