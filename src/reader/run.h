// Copying consecutive rows into their place in a larger table, a column at a time.
#pragma once

#include <algorithm>

#include "base/columns.h"

namespace freezeframe::reads {

// `count` rows, from `first` in their own table to `target` in the larger one.
struct Run {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
  std::size_t target = 0;
};

inline ByteSpan values_of(const Records& records, const Run& run) {
  const ByteSpan last = records.values_of(run.first + run.count - 1);
  return {records.values.data() + records.offset[run.first], last.data() + last.size()};
}

template <class T>
void copy_run(const std::vector<T>& from, const Run& run, std::vector<T>& to) {
  // Sensors that take turns must not cost a call for each cell.
  if (run.count == 1) {
    to[run.target] = from[run.first];
  } else {
    std::copy_n(from.data() + run.first, run.count, to.data() + run.target);
  }
}

}  // namespace freezeframe::reads
