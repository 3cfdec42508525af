// For how long each open stream has made no progress, in time that its writer can be blamed for.
#pragma once

#include <map>

#include "group/state.h"
#include "group/timing.h"

namespace freezeframe::protocol {

class Silence {
 public:
  explicit Silence(const ReplicaState& state) : state_(state) {}

  // Call on each turn. `reachable` says whether a majority of the group is up, and
  // `out_of_touch_for` how long ago all of it, or any client, was last heard.
  void count(bool reachable, Duration out_of_touch_for);

  // How soon the peers must be asked for a Hello, to show that a silence is the writer's own.
  Duration witness_needed_in() const { return witness_needed_in_; }

  // A batch has come, so its writer is there. That holds even if the disk is full, or if all that
  // comes for a while is what an overloaded link had queued: repeats, and batches beyond a gap.
  // But one that sends a batch `unfit` to be stored is not heard again until its stream moves.
  // And one that cannot hear will never fill a gap, so it counts only as of when it last could.
  void on_batch(StreamId stream, bool unfit, Duration deaf_for);

  // Streams whose batches have come lately without moving them. A peer cannot see that from rows.
  std::vector<StreamId> heard_in_vain() const;
  void on_heard_by_peer(StreamId stream);

  Duration of(StreamId stream) const;

  // Includes time in which this replica was out of touch. It backs up a proposer that was not.
  Duration unheard_for(StreamId stream) const { return spell_of(stream).length; }

 private:
  struct Spell {
    Duration length{};
    Duration excused{};
    bool witnessed = false;  // The replica has been in touch since well after the spell began.

    void lengthen(Duration elapsed, Duration out_of_touch_for, Duration grace);
  };

  struct Entry {
    std::uint64_t batches = 0;
    std::uint64_t shown = 0;  // In a peer's row.
    Spell spell;
    Duration undelivered_for{};
    bool stuck_by_own_fault = false;
    Duration heard_until{};  // In running time.
  };

  Spell spell_of(StreamId stream) const;
  std::uint64_t most_shown(StreamId stream) const;

  const ReplicaState& state_;
  std::map<StreamId, Entry> streams_;
  Duration counted_to_{};
  Duration worked_at_{};
  bool was_working_ = false;
  Duration witness_needed_in_ = timing::heartbeat;
};

}  // namespace freezeframe::protocol
