// For how long each open stream has made no progress, in time that its writer can be blamed for.
#pragma once

#include <map>

#include "group/state.h"

namespace freezeframe::protocol {

class Silence {
 public:
  explicit Silence(const ReplicaState& state) : state_(state) {}

  // Call on each turn. `reachable` says whether a majority of the group is up.
  void count(bool reachable);

  // A batch has come, so its writer is there. That holds even if the disk is full, or if all that
  // comes for a while is what an overloaded link had queued: repeats, and batches beyond a gap.
  // But one that sends a batch `unfit` to be stored is not heard again until its stream moves.
  void on_batch(StreamId stream, bool unfit);

  Duration of(StreamId stream) const;

 private:
  struct Entry {
    std::uint64_t batches = 0;
    Duration silent_for{};
    Duration undelivered_for{};
    bool stuck_by_own_fault = false;
  };

  const ReplicaState& state_;
  std::map<StreamId, Entry> streams_;
  Duration counted_to_{};
  Duration worked_at_{};
};

}  // namespace freezeframe::protocol
