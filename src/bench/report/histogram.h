// Durations in buckets that are under 1% wide, in memory that does not grow with their number.
#pragma once

#include <vector>

#include "freezeframe/time.h"

namespace freezeframe::bench {

// A plain struct, so that it can be sent from one process to another.
struct Histogram {
  std::vector<std::uint64_t> buckets;
  std::uint64_t count = 0;  // Failures included.
  Duration max{};

  void add(Duration value, std::uint64_t times = 1);

  // A failure counts as slower than any other value, however soon it came.
  void add_failure(Duration after);

  void merge(const Histogram& other);

  // Rounded up to the end of its bucket. Zero if there are no values.
  Duration quantile(double share) const;
};

}  // namespace freezeframe::bench
