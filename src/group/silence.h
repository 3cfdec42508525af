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

  // A batch was refused for want of space. Its writer is there, and is not to blame.
  void excuse(StreamId stream) { streams_.erase(stream); }

  Duration of(StreamId stream) const;

 private:
  struct Entry {
    std::uint64_t batches = 0;
    Duration silent_for{};
    Duration undelivered_for{};
  };

  const ReplicaState& state_;
  std::map<StreamId, Entry> streams_;
  Duration counted_to_{};
  Duration worked_at_{};
};

}  // namespace freezeframe::protocol
