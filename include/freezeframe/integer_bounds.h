// The least and greatest of some int64 values, which doubles would round.
#pragma once

#include <algorithm>
#include <cstdint>

namespace freezeframe {

// Upside down if there are none.
struct IntegerBounds {
  std::int64_t min = INT64_MAX;
  std::int64_t max = INT64_MIN;

  bool empty() const { return min > max; }
  void cover(const IntegerBounds& other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
  }
};

}  // namespace freezeframe
