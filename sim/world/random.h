// The only source of chance. The standard distributions differ between libraries, so a seed would
// not replay on another machine if they were used.
#pragma once

#include <algorithm>
#include <bit>
#include <initializer_list>
#include <iterator>

#include "freezeframe/time.h"

namespace freezeframe::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) { state_ = next(); }

  // SplitMix64.
  std::uint64_t next() {
    std::uint64_t value = state_ += 0x9E37'79B9'7F4A'7C15;
    value = (value ^ (value >> 30)) * 0xBF58'476D'1CE4'E5B9;
    value = (value ^ (value >> 27)) * 0x94D0'49BB'1331'11EB;
    return value ^ (value >> 31);
  }

  std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  bool one_in(std::uint64_t odds) { return odds != 0 && below(odds) == 0; }  // Never, if zero.

  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  // As likely to be from 1 to 2 ms as from 100 to 200: timing bugs hide at every scale.
  Duration any_scale(Duration least, Duration most) {
    const auto doublings = std::bit_width(static_cast<std::uint64_t>(most / least));
    const Duration low = least * (std::int64_t{1} << below(doublings));
    return between(low, std::min(most, 2 * low));
  }

  template <class Range>
  auto& pick(Range& choices) {
    return *std::next(std::begin(choices), static_cast<long>(below(std::size(choices))));
  }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::uint64_t state_;
};

}  // namespace freezeframe::sim
