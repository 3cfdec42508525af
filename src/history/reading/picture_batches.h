// The batches that the last picture of the past read from the log.
//
// A stall leaves a hundred pictures to be built for each of its seconds, from a few large batches.
// Reading those again for each took ten times as long as the picture. See journal/no-collapse.md.
#pragma once

#include <mutex>

#include "log/batch_reader.h"

namespace freezeframe::storage {

// Any thread may use it.
class PictureBatches {
 public:
  // Call it for each picture. One that is all in memory leaves the others' batches alone.
  void keep_only(std::span<const BatchRef> batches);

  // As `reader.view`, and keeps what that reads. One that it has costs the reader nothing.
  Result<std::shared_ptr<const BatchView>> view(BatchReader& reader, const BatchRef& batch);

 private:
  std::mutex mutex_;
  std::vector<std::shared_ptr<const BatchView>> views_;
  std::size_t bytes_ = 0;
};

}  // namespace freezeframe::storage
