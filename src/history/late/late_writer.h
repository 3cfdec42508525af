// Changing the files of the late log as the base rises: adding entries, and dropping what expires.
//
// An entry is kept while its logging stamp is, so that a retry gets its verdict again. One that the
// view shows is also kept while its base time is, or while a kept picture may show it.
#pragma once

#include "history/late/late_log.h"

namespace freezeframe::storage {

// For one job. Every call blocks.
class LateWriter {
 public:
  // Is given entries that are dropped.
  using OnExpired = std::function<void(const LateEntries&)>;

  // `next` starts as a copy of the tree's base, but has its new horizon and spans.
  LateWriter(const HistoryShape& shape, Sources& sources, Base& next, OnExpired on_expired)
      : shape_(shape), sources_(sources), next_(next), on_expired_(std::move(on_expired)) {}

  // Adds the rejected records of batches that are going beneath the base.
  Result<> add(std::vector<BatchRef> batches);

  // Adds the entries of another history's file that were logged by `next.late.through`. It has
  // entries, and is no index.
  Result<> add(const LateRef& file);

  // What is added may be in the files already, so even a conflict can be a repeat.
  void expect_overlap() { overlaps_ = true; }

  // These cannot be read, and stay as they are, past the retention too. None is written off, since
  // any entry may be its sensor's latest, and so belong in later pictures.
  void leave_alone(std::span<const FileRef> files) { left_alone_ = files; }

  // Adds those of the next few blocks that were written before the group had revisions.
  Result<> add_from_blocks();

  // Rewrites or drops the files whose entries may have expired. Call it last.
  Result<> sift();

  // After that, puts an index over each full set of files that will not change.
  Result<> index();

  // The end of `sift`, which alone is enough while the horizon does not rise.
  Result<> store_carried();

  // Files that `next` no longer lists, some of which no base ever did.
  std::vector<FileRef> dropped() const;

 private:
  bool is_left_alone(const LateRef& file) const {
    return std::ranges::count(left_alone_, file.file.name, &FileRef::name) > 0;
  }
  Result<> open_indexes_past_horizon();
  std::vector<std::size_t> places_to_index(bool shown) const;
  Result<> add_new(LateEntries entries);
  Result<> drop_repeats(LateEntries& entries);
  Result<> scan_for(const KeySet& keys, std::span<const LateRef> files, const LateFile::Take& take);
  Result<> store(LateEntries entries, bool shown);
  Result<> take_file(std::size_t place, LateEntries& into);
  Result<> write(const LateEntries& sorted, bool carried);
  void sort_and_thin(LateEntries& entries);

  const HistoryShape& shape_;
  Sources& sources_;
  Base& next_;
  const OnExpired on_expired_;
  std::span<const FileRef> left_alone_;
  std::vector<FileRef> dropped_;
  LateEntries carried_;
  bool overlaps_ = false;
};

}  // namespace freezeframe::storage
