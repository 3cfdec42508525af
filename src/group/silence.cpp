#include "group/silence.h"

#include "base/check.h"

namespace freezeframe::protocol {
namespace {

// A writer sends at least three times in its grace. So if the replica is still in touch this far
// into a silence, that began with the writer. A fifth of the grace is then left for showing it.
Duration witness_from(Duration grace) { return grace * 2 / 5; }
Duration witness_by(Duration grace) { return grace * 3 / 5; }

}  // namespace

void Silence::count(bool reachable, Duration out_of_touch_for) {
  witness_needed_in_ = timing::heartbeat;
  const Duration elapsed = state_.running - std::exchange(counted_to_, state_.running);
  if (!state_.current) return;
  const bool working = reachable && state_.working() && state_.rows.in_force(state_.current->term);
  // An idle replica has few turns, and was working up to this one.
  if (std::exchange(was_working_, working) || working) worked_at_ = state_.running;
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
    const std::uint64_t shown = most_shown(stream.id);
    if (added || batches != entry.batches) {
      entry = {batches, shown};
    } else if (shown > std::max(entry.shown, batches)) {
      entry.shown = shown;  // The writer has reached a peer, if not this replica.
      entry.spell = {};
    } else if (state_.rows.delivered(stream.id) < batches &&
               (entry.undelivered_for += elapsed) > timing::outage) {
      // The group is behind, not the writer, whose buffer may be full because of it.
      entry.spell = {};
    } else if (working) {
      entry.spell.lengthen(elapsed, out_of_touch_for, stream.grace);
    }
    if (working && !entry.spell.witnessed && stream.slot != clock_slot &&
        state_.current->settings.kind == DatasetKind::live) {
      witness_needed_in_ =
          std::min(witness_needed_in_, witness_from(stream.grace) - entry.spell.length);
    }
  }
}

std::uint64_t Silence::most_shown(StreamId stream) const {
  std::uint64_t most = 0;
  for (const NodeId node : state_.current->roster) {
    const Row* row = node != state_.self ? state_.rows.latest_row(node) : nullptr;
    if (row != nullptr) most = std::max(most, row->held(stream));
  }
  return most;
}

void Silence::on_batch(StreamId stream, bool unfit, Duration deaf_for) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  Entry& entry = found->second;
  entry.stuck_by_own_fault |= unfit;
  if (entry.stuck_by_own_fault) return;
  if (deaf_for > 0ns) {
    if (deaf_for < entry.spell.length) entry.spell = {.length = deaf_for};
    return;
  }
  entry.spell = {};
  entry.heard_until = state_.running + timing::heartbeat;
}

std::vector<StreamId> Silence::heard_in_vain() const {
  std::vector<StreamId> heard;
  for (const auto& [stream, entry] : streams_) {
    if (state_.running < entry.heard_until) heard.push_back(stream);
  }
  return heard;
}

// The news may be a heartbeat old, and must not put off the close of a writer that has just died.
void Silence::on_heard_by_peer(StreamId stream) {
  const auto found = streams_.find(stream);
  if (found == streams_.end() || found->second.stuck_by_own_fault) return;
  if (found->second.spell.length > 2 * timing::heartbeat) found->second.spell = {};
}

// Two replicas that are cut off from everyone else are a working majority, and to them every writer
// is silent. But they have nobody to answer, so they lose nothing by waiting.
void Silence::Spell::lengthen(Duration elapsed, Duration out_of_touch_for, Duration grace) {
  length += elapsed;
  // While a partition shifts, each peer may have been heard at some time, and never all at once.
  witnessed = witnessed || (length - out_of_touch_for >= witness_from(grace) &&
                            out_of_touch_for <= witness_by(grace) - witness_from(grace));
  if (witnessed || length < witness_by(grace)) return;
  RARE_PATH("silence: the group may be cut off");
  excused = length;
}

Silence::Spell Silence::spell_of(StreamId stream) const {
  const auto found = streams_.find(stream);
  return found != streams_.end() ? found->second.spell : Spell{};
}

Duration Silence::of(StreamId stream) const {
  const Spell spell = spell_of(stream);
  return spell.length - spell.excused;
}

}  // namespace freezeframe::protocol
