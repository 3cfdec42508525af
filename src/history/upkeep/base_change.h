// What the compactor's jobs do: write the files of the next base, and remove those that it lacks.
// Whatever has a Tree or a Folder blocks.
#pragma once

#include "history/reading/sources.h"
#include "history/upkeep/rollup_writer.h"

namespace freezeframe::storage {

struct BaseStep {
  Instant to;                        // The new base; but a block may end sooner.
  bool rewrite = false;              // Otherwise the records up to there are dropped.
  Instant horizon;                   // Or the new base, if that is earlier.
  std::optional<RollupStep> rollup;  // Such a step changes nothing else.
  bool for_rollups = false;          // The retention waits for them, and they for this block.
};

// Notes the keys of rejections that expire. Past a few runs of them, the least stands for all lower
// keys of its count too. But not one that its count has since gone back beneath, whose keys would
// then be refused for ever. More of those are listed, and past that they are forgotten.
struct Lapses {
  std::shared_ptr<const SensorTails> sensor_tails;
  Duration stamps_ahead_max;

  // Their batches reach no further than `reach`.
  void note(const Records& rejected, Instant reach, Base& base) const;
  void sum_up(SensorId sensor, Instant reach, Base& base) const;
};

struct ChangeInputs {
  HistoryShape shape;
  BaseStep step;
  Sources sources;
  std::vector<BatchRef> rejections;
  Spans holds;
  Lapses lapses;
  bool has_revisions = false;  // So rejected records go to the files of the late log.
  bool live = false;
  std::vector<BatchRef> expiring;  // With records up to the new base, if their counts matter.
  bool indexes_late_log = false;
  std::vector<FileRef> beyond_repair;  // No replica has a sound copy of these.
};

struct BaseChange {
  Base base;
  Checkpoint checkpoint;
  std::optional<FileRef> damaged;
  std::vector<FileRef> dropped;  // Of the late log, or of the rollups.
  bool postponed = false;        // Nothing can be done until the damaged file is repaired.
  std::shared_ptr<const BegunLeaf> begun;  // For the next step of the rollups.
};

// Puts an index over each full set of roots of one level. A damaged child or a full disk only
// postpones that.
Result<> index_roots(Tree& tree, const HistoryShape& shape, const FileCache<BlockTotals>& known,
                     BaseChange& change);

// Nothing that has expired comes back, whatever holds are added.
Spans kept_after(const Base& base, Spans holds, Instant horizon);

// The new files are durable when it returns, but no base lists them yet.
Result<BaseChange> make_change(ChangeInputs& inputs);

// Takes out of `next` the files of `tree` that it does not keep. Returns them, if all were found.
Result<std::vector<FileRef>> drop_expired(Base& next, Tree& tree, const Lapses& lapses);

}  // namespace freezeframe::storage
