// Turns references to batches into their contents, from memory or from the log.
#pragma once

#include "log/batch_index.h"

namespace freezeframe::storage {

// What a read gives when it was told to stay in memory, and cannot.
inline tl::unexpected<Error> would_block() { return fail({ErrorCode::overloaded, {}}); }

// Blocks, unless the batch is recent.
Result<Batch> read_batch(const BatchRef& ref);

// Holds working memory, so reuse one.
class BatchReader {
 public:
  // From now on, fail as `overloaded` rather than touch the disk or decode more than this. The
  // kernel's cache counts as memory only if `use_cache` says so.
  void stay_in_memory(std::size_t bytes_max, bool use_cache = false) {
    allowance_ = bytes_max;
    use_cache_ = use_cache;
  }
  bool may_block() const { return !allowance_; }

  Result<std::shared_ptr<const BatchView>> view(const BatchRef& ref);

  // These give tables, with a row for each record. Each is valid until the next call.
  Result<const BatchContent*> read(const BatchRef& ref);

  // Its saved records of these sensors, and perhaps of others.
  Result<const Records*> read_saved(const BatchRef& ref, const Selection& sensors);

  // Frees what an unusually large batch left behind.
  void shrink() { content_ = {}; }

 private:
  Result<> spend_on(const BatchRef& ref);
  Result<Batch> load(const BatchRef& ref) const;

  std::optional<std::size_t> allowance_;
  bool use_cache_ = false;
  BatchContent content_;
};

}  // namespace freezeframe::storage
