// Turns references to batches into their contents, from memory or from the log.
#pragma once

#include <array>

#include "log/batch_index.h"

namespace freezeframe::storage {

// What a read gives when it was told to stay in memory, and cannot.
inline tl::unexpected<Error> would_block() { return fail({ErrorCode::overloaded, {}}); }

// Blocks, unless the batch is recent.
Result<Batch> read_batch(const BatchRef& ref);

// Keeps the last few that it decoded, since a live batch is used three times in a millisecond or
// two: when it is appended, when it is delivered, and when it is final.
class BatchReader {
 public:
  // From now on, fail as `overloaded` rather than touch the disk or decode more than this.
  void stay_in_memory(std::size_t bytes_max) { allowance_ = bytes_max; }
  bool may_block() const { return !allowance_; }

  // Each is valid until the next call.
  Result<const BatchContent*> decode(const Batch& batch);
  Result<const BatchContent*> read(const BatchRef& ref);

  // Frees what an unusually large batch left behind.
  void shrink();

 private:
  struct Decoded {
    StreamId stream{};
    std::uint64_t number = 0;
    BatchContent content;
  };

  std::array<Decoded, 3> decoded_;
  std::size_t oldest_ = 0;
  std::optional<std::size_t> allowance_;
};

}  // namespace freezeframe::storage
