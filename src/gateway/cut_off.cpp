#include "gateway/cut_off.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration ask_around_every = 50ms;

}  // namespace

bool CutOff::is_from(const Writer& silent, Instant past, const Writer& via) {
  const Uptime now = context_.now.steady;
  const Duration grace = context_.grace();
  if (now < silent.acked_at() + grace) return false;
  Silence& silence = silences_[silent.group()];
  if (silence.acked_at != silent.acked_at()) silence = {silent.acked_at()};
  if (silence.frontier > past + grace)
    silence.seen_to_go_on_at = std::min(silence.seen_to_go_on_at, now);
  // P10. As an outage ends, this news may outrun the acks.
  if (silence.seen_to_go_on_at != never) return now >= silence.seen_to_go_on_at + grace;
  if (now < silence.ask_at) return false;
  silence.ask_at = now + ask_around_every;
  const Nodes relays = via.stream().replicas();
  if (relays.empty()) return false;
  const NodeId relay = relays[silence.asks++ % relays.size()];
  for (const NodeId replica : silent.stream().replicas()) {
    context_.network.send(peer_of(relay),
                          {via.group(), KeyMessage{RelayedFrontier{silent.group(), replica}}});
  }
  return false;
}

void CutOff::on_answer(const RelayedFrontier& answer) {
  const auto silence = silences_.find(answer.of);
  if (silence != silences_.end() && answer.frontier)
    silence->second.frontier = std::max(silence->second.frontier, *answer.frontier);
}

}  // namespace freezeframe::gateway
