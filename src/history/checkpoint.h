// The snapshot at one instant, in brief: its picture and its digest.
#pragma once

#include "history/digest.h"
#include "history/reading/latest.h"
#include "log/batch_reader.h"

namespace freezeframe::storage {

struct Checkpoint {
  Instant at = beginning_of_time;
  std::optional<DigestSum> digest = DigestSum();  // Without it, `advance` hashes nothing.
  Latest latest;
  // Only an edge has these: first records, and those with new channels, which are not in `latest`
  // yet because they would move its rows. The picture is the later of the two for each sensor.
  Latest newcomers;

  static Result<Checkpoint> from(const CheckpointEntry& entry);
  CheckpointEntry entry() const;  // It must have its digest.
  LogEntry log_entry() const;

  // The batches have each record of (at, to] once. On failure this is left half done.
  Result<> advance(Instant to, const std::vector<BatchRef>& batches, BatchReader& reader);

  // The same, at a cost that does not grow with `latest`.
  Result<> advance_in_place(Instant to, const std::vector<BatchRef>& batches, BatchReader& reader);
};

// A checkpoint in memory, or else in the log.
struct CheckpointRef {
  Instant at;
  std::shared_ptr<const Checkpoint> loaded;
  EntryPlace place;
  bool has_digest = true;

  // Fails as `overloaded` if it would have to block and may not.
  Result<std::shared_ptr<const Checkpoint>> load(bool may_block) const;
};

}  // namespace freezeframe::storage
