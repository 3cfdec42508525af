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
  // From now on, fail as `overloaded` rather than touch the disk or decode more than this. The
  // kernel's cache counts as memory only if `use_cache` says so.
  void stay_in_memory(std::size_t bytes_max, bool use_cache = false) {
    allowance_ = bytes_max;
    use_cache_ = use_cache;
  }
  bool may_block() const { return !allowance_; }

  // Each is valid until the next call.
  Result<const BatchContent*> decode(const Batch& batch);
  Result<const BatchContent*> read(const BatchRef& ref);

  // Its saved records of these sensors, and perhaps of others.
  Result<const Records*> read_saved(const BatchRef& ref, const Selection& sensors);

  // A batch that it has decoded may have lost its number to another.
  void forget() { decoded_ = {}; }

  // Frees what an unusually large batch left behind.
  void shrink();

 private:
  struct Decoded {
    StreamId stream{};
    std::uint64_t number = 0;
    BatchContent content;
  };

  Result<> spend_on(const BatchRef& ref);
  const BatchContent* find(const BatchRef& ref) const;
  Result<Batch> load(const BatchRef& ref) const;

  std::array<Decoded, 3> decoded_;
  std::size_t oldest_ = 0;
  std::optional<std::size_t> allowance_;
  bool use_cache_ = false;
  Records selected_;
};

}  // namespace freezeframe::storage
