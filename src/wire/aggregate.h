// Count, minimum, mean and maximum of some values, the same whatever their order or grouping.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <limits>

#include "wire/direction.h"

namespace freezeframe {

// Whether an int64 that gave this double may have been another number.
inline bool may_be_rounded(double integer) { return integer >= 0x1p53 || integer <= -0x1p53; }

// NaN counts as missing. A blob channel is only counted. Integers beyond 2^53 are summed exactly,
// but rounded in `min` and `max`.
struct Aggregate {
  // Doubles whose true sum is the exact total, rising in size, with no bits in common (Shewchuk).
  using Partials = boost::container::small_vector<double, 2>;

  std::uint64_t count = 0;
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();
  Partials sum;
  std::vector<double> huge_sum;        // Of values that could overflow `sum`, scaled down.
  std::optional<Direction> direction;  // Of all the values as angles, or of none.

  // Adds `values` of one channel, which lie `stride` bytes apart.
  void add(ChannelType type, const std::uint8_t* first, std::size_t stride, std::size_t values);
  void merge(const Aggregate& other);

  // The exact sum, rounded once, over the count. NaN if there is no number.
  double mean() const;

  // Of values that are angles, and so have a `direction`. It is given in the values' own range,
  // whether that is around zero, from zero to a full turn, or unwrapped.
  double mean_angle(AngleUnit unit) const;
};

}  // namespace freezeframe
