// The mean of angles as angles: the direction of the sum of their unit vectors.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

// Sines and cosines are rounded to multiples of 2^-40 and summed as integers, so the result is the
// same whatever the order or grouping.
struct Direction {
  // The upper and the lower 20 bits are summed apart, which makes room for 2^43 values.
  struct Sum {
    std::int64_t high = 0;
    std::int64_t low = 0;
  };

  Sum sines;
  Sum cosines;

  // Adds `values` of one channel, which lie `stride` bytes apart. Any that is not finite is left
  // out.
  void add(AngleUnit unit, ChannelType type, const std::uint8_t* first, std::size_t stride,
           std::size_t values);
  void merge(const Direction& other);

  // To nine decimals, and within half a turn of `near`. NaN if the `count` vectors cancel.
  double angle(AngleUnit unit, std::uint64_t count, double near) const;
};

double full_turn(AngleUnit unit);

}  // namespace freezeframe
