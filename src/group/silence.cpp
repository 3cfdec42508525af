#include "group/silence.h"

#include "group/timing.h"

namespace freezeframe::protocol {

void Silence::count(bool reachable) {
  const Duration elapsed = state_.running - std::exchange(counted_to_, state_.running);
  if (!state_.current) return;
  const bool working = reachable && state_.working() && state_.rows.in_force(state_.current->term);
  if (working) worked_at_ = state_.running;
  if (state_.running - worked_at_ > timing::outage) streams_.clear();

  std::erase_if(streams_, [this](const auto& entry) {
    const Stream* stream = state_.current->find(entry.first);
    return stream == nullptr || stream->closed;
  });
  for (const Stream& stream : state_.current->streams) {
    if (stream.closed) continue;
    const std::uint64_t batches = state_.store.appended(stream.id).count;
    const auto [found, added] = streams_.try_emplace(stream.id, Entry{batches});
    Entry& entry = found->second;
    if (added || batches != entry.batches) {
      entry = {batches};
    } else if (state_.rows.delivered(stream.id) < batches &&
               (entry.undelivered_for += elapsed) > timing::outage) {
      // The group is behind, not the writer, whose buffer may be full because of it.
      entry.silent_for = {};
    } else if (working) {
      entry.silent_for += elapsed;
    }
  }
}

void Silence::on_batch(StreamId stream, bool unfit) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  Entry& entry = found->second;
  entry.stuck_by_own_fault |= unfit;
  if (!entry.stuck_by_own_fault) entry.silent_for = {};
}

Duration Silence::of(StreamId stream) const {
  const auto found = streams_.find(stream);
  return found != streams_.end() ? found->second.silent_for : Duration{};
}

}  // namespace freezeframe::protocol
