// Binary search over numbers rather than over a container.
#pragma once

namespace freezeframe::bench {

// The least number in [first, end) that has `reached`, or `end`. All greater ones must have too.
template <class Integer, class Reached>
Integer bisect(Integer first, Integer end, const Reached& reached) {
  while (first < end) {
    const Integer middle = first + (end - first) / 2;
    if (reached(middle)) {
      end = middle;
    } else {
      first = middle + 1;
    }
  }
  return first;
}

}  // namespace freezeframe::bench
