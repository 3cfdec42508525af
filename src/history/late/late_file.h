// A file of the late log. It is a block whose stamps are base times, so the latest entry of each
// sensor by an instant costs one slice, as a picture does.
#pragma once

#include "history/late/late_entries.h"
#include "history/reading/caches.h"
#include "history/shape.h"
#include "history/tree.h"

namespace freezeframe::storage {

// The block's last part. In place of its flags, each record has the index of its tag.
struct LateDetails {
  struct Tag {
    Instant logged;
    Verdict reason = Verdict::late;
    std::uint32_t flags = 0;
    auto operator<=>(const Tag&) const = default;
  };

  std::vector<Tag> tags;
  Outline outline;

  std::size_t bytes() const { return tags.size() * sizeof(Tag) + outline.bytes(); }
};

// Their number, or more if they are large, so that a weight also bounds their memory.
std::uint64_t weight_of(const LateEntries& entries);

// Blocks. The entries are in the order of a range, and the view shows all of them or none.
Result<LateRef> write_late_file(const Folder& folder, const HistoryShape& shape,
                                const LateEntries& entries);

// For one job. Every call blocks, but for details that are in the cache.
class LateFile {
 public:
  using Take = std::function<Result<bool>(const LateEntries&)>;

  LateFile(Tree& tree, const LateRef& ref, FileCache<LateDetails>& cache)
      : tree_(tree), ref_(ref), cache_(cache) {}

  Result<std::shared_ptr<const LateDetails>> details(bool may_block = true);

  // Gives the selected entries whose base times are in (after, through], some slices at a time, for
  // as long as `take` returns true.
  Result<> scan(Instant after, Instant through, const Selection& selection, const Take& take);

  // The latest entry of each selected sensor by that instant.
  Result<LateEntries> latest(Instant at, const Selection& selection);

 private:
  Tree& tree_;
  const LateRef& ref_;
  FileCache<LateDetails>& cache_;
};

}  // namespace freezeframe::storage
