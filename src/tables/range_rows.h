// Reads a range as the rows of a table. Runs are decoded straight into its columns, on several
// threads, unless the table is long or very wide, or has derived channels.
#pragma once

#include "tables/record_table.h"

namespace freezeframe::tables {

struct RangeRead {
  Reader& reader;
  Instant from;
  Instant to;
  const ReadOptions& options;
  RangeOrder order = RangeOrder::time;
  bool takes_implied = false;  // Whether columns may be given that way.
};

// How many rows a batch should have. One with at least half the least is passed on with no copy.
struct BatchSize {
  std::size_t least = 1;
  std::size_t most = SIZE_MAX;
};

// Gives `each` batches that are not empty, on this thread. It may take their columns. `on_step` is
// called between those too. Returns the number of records.
Result<std::size_t> stream_rows(const RangeRead& read, const RecordTable& table, BatchSize size,
                                const std::function<Result<>(Rows&)>& each,
                                const std::function<void()>& on_step = {});

// All of them at once.
Result<Rows> load_rows(const RangeRead& read, const RecordTable& table,
                       const std::function<void()>& on_step);

}  // namespace freezeframe::tables
