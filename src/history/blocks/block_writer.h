// Rewriting batches into a block. The same records give the same bytes on every replica, however
// they were batched, which is what lets a peer's file stand in for a damaged one.
#pragma once

#include "history/blocks/block_totals.h"
#include "history/blocks/bounds.h"
#include "history/blocks/slicer.h"
#include "history/checkpoint.h"
#include "history/shape.h"

namespace freezeframe::storage {

// The instant with the most zeros at the end of its binary form. Replicas whose bases differ soon
// end a block at the same one, given a third of a block or more to choose from. Then they write the
// same files again, and a tier stores those once.
Instant roundest_in(Instant least, Instant greatest);

class BlockWriter {
 public:
  // The block starts at the checkpoint, which must have its digest. Adding the records moves the
  // checkpoint's instant and picture along, and saving them moves its digest.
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
  // The runs of the sensors that wait for their band to end, by sensor and then by slice.
  struct Band {
    struct Member {
      SensorId sensor{};
      SensorTally tally;
    };
    Bytes runs;
    std::vector<std::size_t> bounds{0};  // Of each member's runs in each slice.
    std::vector<Member> members;
  };

  Amount slice_size(std::size_t run_length) const;
  void cut_slices(Instant to);
  std::uint32_t index_of(const Layout& layout);
  Result<> put_runs(const Folder& folder);
  void put_band(Band& band, std::size_t members);

  const HistoryShape& shape_;
  Checkpoint& checkpoint_;
  Slicer slicer_;
  std::uint64_t records_ = 0;
  TreeFileWriter file_;
  RunCodec codec_;
  PlanesTrial trial_;
  BlockTotals totals_;
  BoundsBuilder bounds_;
  Records rejected_;
  std::vector<Verdict> reasons_;
  TimeSpan rejected_span_;
};

}  // namespace freezeframe::storage
