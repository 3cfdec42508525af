// Reading a block: a span of history, rewritten into compressed columns.
//
// It is a grid of tiles: slices of time by bands of sensors. A picture reads one tile of each band,
// and one sensor's records lie in one band, whose tiles are adjacent. The last part is the late
// log.
#pragma once

#include "history/blocks/run.h"
#include "history/blocks/tree_file.h"
#include "history/checkpoint.h"

namespace freezeframe::storage {

// For one read. Every call blocks.
class Block {
 public:
  explicit Block(TreeFile& file) : file_(file), contents_(file.contents()) {}

  const FileContents& contents() const { return contents_; }

  Result<Records> picture(Instant at, const Selection& selection);
  Result<DigestSum> digest(Instant at);

  // Gives the selected records stamped in (after, through], some slices at a time and by sensor
  // within those, for as long as `take` returns true. Returns whether it got to the end.
  using Take = std::function<Result<bool>(const Records&)>;
  Result<bool> scan(Instant after, Instant through, const Selection& selection, const Take& take);

  // Gives every selected run that may have a record in (after, through], a band at a time.
  // Each ends by `through`, and has sound values only for the channels that the plan picks.
  using TakeRun = std::function<Result<>(RunColumns&)>;
  Result<> scan_runs(Instant after, Instant through, const Selection& selection,
                     const TakeRun& take, const ChannelPlan& plan = {}, bool with_keys = true);

  // Slices [first, last). If the disk is needed, it is asked at once for all up to `ahead`.
  struct Slices {
    std::size_t first = 0;
    std::size_t last = first + 1;
    std::size_t ahead = last;
  };
  // Gives the selected runs of those bands as they are stored, each with its slice.
  using TakeStored = std::function<Result<>(const SensorRun&, std::size_t slice)>;
  Result<> scan_stored(const std::vector<std::size_t>& bands, Slices slices,
                       const Selection& selection, const TakeStored& take);

  std::size_t slice_at(Instant at) const;
  std::size_t bytes_in(std::size_t slice, const std::vector<std::size_t>& bands) const;

  // An instant past `after`, up to which the selected records are likely to be within both limits.
  Instant end_of_piece(Instant after, const Selection& selection, std::size_t records_max,
                       std::size_t values_max) const;

  // The last instant whose records are all in the same slice as this one's, or in earlier ones.
  Instant end_of_slice_at(Instant at) const;

  Result<> late(Records& records, std::vector<Verdict>& reasons);
  Result<ByteSpan> last_part();

 private:
  Records empty_table() const;

  template <class Visit>
  Result<> for_each_run(const std::vector<std::size_t>& bands, Slices slices,
                        const Selection& selection, Visit visit);

  TreeFile& file_;
  const FileContents& contents_;
  RunCodec codec_;
  bool prefetched_ = false;
};

}  // namespace freezeframe::storage
