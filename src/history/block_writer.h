// Rewriting batches into a block. The same batches give the same bytes on every replica, which is
// what lets a peer's file stand in for a damaged one.
#pragma once

#include "history/block.h"
#include "history/shape.h"

namespace freezeframe::storage {

class BlockWriter {
 public:
  // The block starts at the checkpoint, and moves it along.
  BlockWriter(const HistoryShape& shape, Checkpoint& checkpoint);

  // Takes the records up to `to`, or up to an earlier instant if those would make it too large.
  // `batches` are all that have such a record. It gives each record to `tell` too, in order.
  using Tell = std::function<void(const Records&)>;
  Result<> add_saved(Instant to, const std::vector<BatchRef>& batches, BatchReader& reader,
                     const Tell& tell);
  void add_all(Instant to, Records sorted);  // The same, for records in the order of a range.
  Result<> add_rejected(const std::vector<BatchRef>& batches, BatchReader& reader);

  Result<FileRef> save(const Folder& folder);

  // For a file of the late log, whose records are all at hand, in the order of a range.
  void add_slices(Records sorted);
  Result<FileRef> save(const Folder& folder, ByteSpan last_part, TimeSpan rejected);

 private:
  struct Slice {
    Bytes runs;
    std::vector<std::pair<SensorId, std::size_t>> ends;  // Where each sensor's runs end.

    ByteSpan runs_of(SensorId least, SensorId greatest) const;
  };

  std::size_t slice_size() const;
  std::size_t saved_slice_size() const;
  void add_slices(Records sorted, std::size_t size_min);
  void add_slice();  // Of `rows_`.
  void put_runs(Slice& slice, std::span<const std::uint32_t> rows, std::size_t own);
  void put_bands();

  const HistoryShape& shape_;
  Checkpoint& checkpoint_;
  TreeFileWriter file_;
  std::vector<Slice> slices_;
  std::size_t bytes_ = 0;
  Records rows_;  // The slice being written: its own records, then the picture before it.
  RunCodec codec_;
  Records rejected_;
  std::vector<Verdict> reasons_;
  TimeSpan rejected_span_;
};

}  // namespace freezeframe::storage
