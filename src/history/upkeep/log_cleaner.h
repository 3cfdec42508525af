// The log is freed from its start. So a few batches that are ahead of a stalled frontier can keep
// all that was written after them, though it has expired, and a full disk would never get out of
// that. This copies such batches to the end of the log. A start takes the later of two copies.
#pragma once

#include "history/replica_store.h"

namespace freezeframe::storage {

class LogCleaner {
 public:
  explicit LogCleaner(ReplicaStore& store) : store_(store) {}

  // Moves about a segment's worth, if most of the log is dead. Call it while the disk is short.
  void start(std::uint64_t free_bytes);

  // Until a copy is synced, the batch stays where it was.
  void on_synced();

  // The stream's batches after the first `count` are gone, and others may take their numbers.
  void forget(StreamId stream, std::uint64_t count);

 private:
  struct Move {
    StreamId stream{};
    std::uint64_t number = 0;
    EntryPlace to;
  };

  std::vector<BatchRef> oldest_batches() const;

  ReplicaStore& store_;
  bool reading_ = false;
  std::vector<Move> moves_;
  // Until the base rises again, moving entries from this one on would free nothing more.
  std::uint64_t fresh_from_ = 0;
  std::optional<Instant> base_then_;
};

}  // namespace freezeframe::storage
