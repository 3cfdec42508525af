// Reads everything back, slowly, so that damage is mended before a second replica suffers it too.
#pragma once

#include "history/replica_store.h"

namespace freezeframe::storage {

class Scrubber {
 public:
  // Damage to the log, the vote or the base goes to `on_failed`, since a start deals with those.
  Scrubber(ReplicaStore& store, std::function<void(const FileRef&)> on_damaged)
      : store_(store), on_damaged_(std::move(on_damaged)) {}

  Uptime on_turn(Now now);

 private:
  void check_next_file(const std::vector<FileRef>& roots, Instant& checked_through);
  bool check_next_late_file();
  bool check_next_batches();

  ReplicaStore& store_;
  const std::function<void(const FileRef&)> on_damaged_;
  std::optional<Uptime> due_;
  Duration pause_{};  // Earned by the job that has just ended.
  bool job_ = false;

  // A pass goes through the tree by time, and then through the log by stream.
  Instant rollups_checked_through_ = beginning_of_time;
  Instant checked_through_ = beginning_of_time;
  std::optional<Instant> pass_ends_;
  std::optional<FileName> late_checked_;
  StreamId stream_{};
  std::uint64_t number_ = 0;
  std::uint64_t last_number_ = 0;  // Held when the pass got to this stream, so that it ends.
};

}  // namespace freezeframe::storage
