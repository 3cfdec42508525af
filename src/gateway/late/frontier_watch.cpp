#include "gateway/late/frontier_watch.h"

namespace freezeframe::gateway {

// All of a gateway's groups are asked in one turn.
Uptime FrontierWatch::ask(bool urgently) {
  const Duration step = urgently ? period / 10 : usual_step();
  const StreamWriter* writer = group_.stream.writer();
  if (writer == nullptr || writer->replicas().empty()) return never;
  if (context_.now.steady >= next_multiple(asked_at_, step)) {
    asked_at_ = context_.now.steady;
    const Nodes& replicas = writer->replicas();
    context_.network.send(
        peer_of(replicas[asks_++ % replicas.size()]),
        {group_.id, KeyMessage{AskFrontier{frontier_, asked_at_, context_.slot}}});
  }
  return next_multiple(asked_at_, step);
}

// The answers say nothing of moves, so they raise no frontier here.
Uptime FrontierWatch::ask_for_clocks() {
  const StreamWriter* writer = group_.stream.writer();
  if (writer == nullptr) return never;
  const Duration step = context_.clock_confirmed      ? 50 * period
                        : writer->config() != nullptr ? period / 5
                                                      : 2 * period;
  if (context_.now.steady >= clocks_asked_at_ + step) {
    clocks_asked_at_ = context_.now.steady;
    const Message ask{group_.id,
                      KeyMessage{AskFrontier{end_of_time, clocks_asked_at_, context_.slot}}};
    for (const NodeId node : writer->replicas()) context_.network.send(peer_of(node), ask);
  }
  return context_.clock_confirmed ? never : clocks_asked_at_ + step;
}

void FrontierWatch::on_frontier(const Frontier& answer) {
  if (answer.since > frontier_) return;
  // A later term may have closed this gateway's stream, and a successor's seals then raised it.
  if (group_.stream.opened() && answer.term > group_.stream.writer()->config()->term) return;
  Instant frontier = answer.frontier;
  for (const MovedSensor& move : answer.moves) {
    const std::optional<std::uint32_t> index = group_.sensors.find(move.sensor);
    if (!index) continue;
    const SensorState& sensor = group_.sensors[*index];
    // A sensor's own writer reads its moves with its tail.
    if (sensor.presence != SensorState::Presence::here || move.after <= sensor.arrived_after ||
        move.after < sensor.stayed_until || group_.sensors.holds(*index)) {
      continue;
    }
    frontier = std::min(frontier, move.after);
    group_.claims.on_moved_away(*index);
  }
  frontier_ = std::max(frontier_, frontier);
  slot_sealed_ = std::max(slot_sealed_, answer.slot_sealed);
  heard_at_ = context_.now.steady;
}

}  // namespace freezeframe::gateway
