#include "group/clock_stream.h"

#include <algorithm>

#include "group/timing.h"

namespace freezeframe::protocol {

Uptime raise_clock_stream(const ReplicaState& state, const PeerTable& peers, Instant wanted,
                          bool has_heard_writers, Now now) {
  const Stream* stream = state.working() ? state.current->latest_in(clock_slot) : nullptr;
  if (stream == nullptr || now.wall == beginning_of_time) return never;
  const auto count_by = [&](Instant instant) -> std::uint64_t {
    return (std::clamp(instant, stream->floor, end_of_time) - stream->floor) / timing::clock_step;
  };
  const auto seal_of = [&](std::uint64_t count) {
    return stream->floor + static_cast<std::int64_t>(count) * timing::clock_step;
  };

  // One wild clock seals nothing: some peer's clock must agree. Whatever one replica holds may
  // become the next writer's floor, and make its first records late.
  const Settings& settings = state.current->settings;
  const Instant limit =
      std::min(now.wall, peers.latest_clock(now)) - (settings.idle ? 0ns : settings.lateness);
  const std::uint64_t allowed = count_by(limit);
  const std::uint64_t have = state.store.appended(stream->id).count;
  std::uint64_t due = have + timing::idle_clock_step / timing::clock_step;
  if (wanted > seal_of(have)) due = std::min(due, count_by(wanted - 1ns) + 1);

  // P10. A writer may have been asking for its first stream all through an outage.
  std::uint64_t target = allowed >= due && has_heard_writers ? allowed : have;

  // Keep step with the peers, or this replica would look like a straggler.
  for (const NodeId node : state.current->replicas()) {
    const Row* row = state.rows.latest_row(node);
    if (row != nullptr && row->epoch.term == state.current->term) {
      target = std::max(target, std::min(allowed, row->held(stream->id)));
    }
  }
  target = std::max(target, state.rows.delivered(stream->id));
  if (target > have) {
    state.store.skip_to(stream->id, {target, seal_of(target)});
    return now.steady + timing::idle_clock_step;
  }
  const Duration soonest = has_heard_writers ? 50us : timing::clock_step;
  return now.steady + std::clamp<Duration>(seal_of(due) - limit, soonest, timing::idle_clock_step);
}

}  // namespace freezeframe::protocol
