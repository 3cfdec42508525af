// For how long each open stream has made no progress, in time that its writer can be blamed for.
#pragma once

#include "base/few.h"
#include "group/grace_extensions.h"
#include "group/pauses.h"
#include "group/state.h"
#include "group/timing.h"
#include "wire/group_messages.h"

namespace freezeframe::protocol {

// What a replica has counted for one stream.
struct StreamSilence {
  struct Spell {
    Duration length{};
    Duration in_touch{};
  };

  std::uint64_t batches = 0;
  std::uint64_t shown = 0;  // In a peer's row.
  Spell spell;
  Duration rest{};        // So much of the spell was announced, and is no silence.
  Duration delay{};       // Of the last batch, on its way.
  Duration for_claims{};  // Nor is this much, for a writer of very many sensors.
  Duration undelivered_for{};
  bool stuck_by_own_fault = false;
  std::optional<Duration> heard_at;  // In running time.
  std::optional<Duration> ended;     // The silence before a batch that has come since the count.
  bool is_leaving = false;           // No batch has come since its writer showed that.

  // A deaf writer is silent for as long as it has also held the frontier, or an effect.
  std::optional<Duration> deaf_for;
  Duration seal_age{};
  Duration question_age{};
};

class Silence {
 public:
  // What a batch shows of its writer.
  enum class Sign {
    alive,
    deaf,   // It will never learn what is lacking, or be asked about a cause.
    unfit,  // To be stored. Its writer is not heard again until its stream moves.
  };

  explicit Silence(const ReplicaState& state) : state_(state), extensions_(state), pauses_(state) {}

  // Call on each turn. `reachable` says whether a majority of the group is up, and
  // `out_of_touch_for` how long ago all of it, or any client, was last heard; `alone_for`, any
  // peer.
  void count(bool reachable, Duration out_of_touch_for, Duration alone_for, Instant clock);

  // How soon the peers must be asked for a Hello, to show that a silence is the writer's own,
  // and that they do not hear it either.
  Duration witness_needed_in() const { return witness_needed_in_; }

  // A batch has come, so its writer is there. That holds even if the disk is full, or if all that
  // comes for a while is what an overloaded link had queued: repeats, and batches beyond a gap.
  void on_batch(StreamId stream, Sign sign);

  // Its writer's connection has ended, or it makes way. So its silence is no mere pause.
  void on_leaving(StreamId stream);

  // How long a silence of the stream may well be only a pause.
  Duration usual_pause_of(StreamId stream) const;

  // The streams that have had no batch for longer than is usual.
  std::vector<StreamId> overdue() const;

  // Bytes of a slow message came from its writer so long ago. Its batches are behind that one.
  // Returns whether that shortens its silence.
  bool on_bytes(StreamId stream, Duration ago);

  // As in `Append::rest`. A rest ends early for a reader who waits for the stream to seal `at`.
  void on_rest(StreamId stream, Duration rest);
  void on_awaited(Instant at, Instant clock);

  void on_delay(StreamId stream, Duration delay);
  Duration delay_of(StreamId stream) const;

  // An effect has waited this long for the writer's word on its cause.
  void on_question(StreamId stream, Duration age);

  // Streams whose batches have come lately. Rows do not show those that could not be stored.
  void tell(Hello& hello) const;
  void on_hello(const Hello& hello);

  Duration of(StreamId stream) const;
  Duration rest_left(StreamId stream) const;  // Before that starts to grow.

  // Includes time in which this replica was out of touch. It backs up a proposer that was not.
  Duration unheard_for(StreamId stream) const;

 private:
  using Entry = StreamSilence;

  std::uint64_t most_shown(StreamId stream) const;

  const ReplicaState& state_;
  GraceExtensions extensions_;
  Pauses pauses_;
  FewByKey<StreamId, Entry, 2> streams_;
  Duration counted_to_{};
  Duration worked_at_{};
  bool was_working_ = false;
  Duration out_of_touch_for_{};  // As last counted.
  Duration witness_needed_in_ = timing::heartbeat;
};

}  // namespace freezeframe::protocol
