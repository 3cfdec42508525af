// Rewriting batches into a block. The same records give the same bytes on every replica, however
// they were batched, which is what lets a peer's file stand in for a damaged one.
#pragma once

#include "history/blocks/block_totals.h"
#include "history/blocks/bounds.h"
#include "history/blocks/slicer.h"
#include "history/shape.h"

namespace freezeframe::storage {

class BlockWriter {
 public:
  // The block starts at the checkpoint, and moves it along.
  BlockWriter(const HistoryShape& shape, Checkpoint& checkpoint);

  // Takes the records up to `to`, or up to an earlier instant if those would make it too large.
  // `batches` are all that have such a record.
  Result<> add_saved(Instant to, const std::vector<BatchRef>& batches, BatchReader& reader);
  void add_all(Instant to, const Records& records);  // In place of that: all of these.
  Result<> add_rejected(const std::vector<BatchRef>& batches, BatchReader& reader);

  Result<FileRef> save(const Folder& folder);

  // For a file of the late log.
  Result<FileRef> save(const Folder& folder, ByteSpan last_part, TimeSpan rejected);

  // Each can be taken once, when the block has been saved.
  BlockTotals take_totals() { return std::move(totals_); }
  Bounds take_bounds() { return bounds_.finish(); }

 private:
  struct Slice {
    Bytes runs;
    std::vector<std::pair<SensorId, std::size_t>> ends;  // Where each run ends.
    std::size_t given = 0;

    // Gives the next of its runs, up to those of this sensor.
    ByteSpan runs_through(SensorId sensor);
  };

  struct SensorState {
    SensorId sensor{};
    std::size_t size = 0;  // Of its runs.
    SensorTally tally;
  };

  Amount slice_size() const;
  Result<Instant> add_pass(Instant after, const std::vector<const BatchRef*>& batches,
                           BatchReader& reader);
  void add_full_slices(Instant through);
  void add_slice(const Slicer::Cut& cut);
  std::uint32_t index_of(const Layout& layout);
  void finish();
  void put_band(std::span<SensorState> sensors);

  const HistoryShape& shape_;
  Checkpoint& checkpoint_;
  std::size_t run_length_;  // Of the average sensor. Zero until there is one.
  Instant to_;
  Slicer slicer_;
  TreeFileWriter file_;
  std::vector<Slice> slices_;
  std::vector<SensorState> sensors_;  // By the slicer's numbers.
  std::size_t bytes_ = 0;
  RunCodec codec_;
  PlanesTrial trial_;
  BlockTotals totals_;
  BoundsBuilder bounds_;
  Records rejected_;
  std::vector<Verdict> reasons_;
  TimeSpan rejected_span_;
};

}  // namespace freezeframe::storage
