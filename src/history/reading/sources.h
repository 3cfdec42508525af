// What one query may read, from the log above the base and the tree beneath it.
#pragma once

#include "history/late/late_file.h"
#include "history/reading/picture_batches.h"
#include "history/sections.h"
#include "wire/query.h"

namespace freezeframe::storage {

class BlockTotals;

struct Caches {
  PictureBatches picture_batches;
  FileCache<Outline> tree;
  FileCache<LateDetails> late;
  FileCache<Bounds> roots;
  FileCache<BlockTotals> block_totals;  // Of the blocks that have no index yet.
  // What the log has at most, before it is rewritten, if all of it is late.
  Recent<FirstEntries> first_entries{64 << 20};
  // Half a minute of a group at full load.
  Recent<Bounds> section_bounds{40 << 20};
};

// Nothing in it changes or is recycled while the query runs, so any thread may use it.
struct Sources {
  Tree tree;
  CheckpointRef before;                // For an instant above the base: the last at or before it,
  std::optional<CheckpointRef> after;  // and the first after it.
  std::vector<BatchRef> batches;       // Those that matter.
  Instant through = end_of_time;       // `batches` may lack records stamped after this.
  Workers* workers = nullptr;          // For a query that is worth several threads.
  std::vector<MovedSensor> moves;      // For a range: those of its sensors.
  SectionList saved;     // For keys: in place of all but the newest batches. Or for bounds.
  SectionList rejected;  // For whatever reads the late log.
  std::shared_ptr<Caches> caches;
  Instant late_frontier = beginning_of_time;  // As it was when those were listed.
  std::span<const GivenWay> given_way;        // The query's own.
};

// Both need a `before` that has its digest. If the reader must stay in memory and cannot, they fail
// as `overloaded`.
Result<Checkpoint> checkpoint_at(Sources& sources, BatchReader& reader, Instant at);
Result<DigestSum> digest_in_log(const Sources& sources, BatchReader& reader, Instant at);

}  // namespace freezeframe::storage
