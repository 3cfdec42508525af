// Numbers that are worked on at once, in a function that is VECTORISED.
#pragma once

#include <cstddef>
#include <cstdint>

// Such a function has inlined all that takes or gives these, so no calling convention matters.
#pragma GCC diagnostic ignored "-Wpsabi"

namespace freezeframe {

template <class Number, std::size_t count>
struct LaneVector {
  using Type [[gnu::vector_size(count * sizeof(Number))]] = Number;
};
template <class Number, std::size_t count>
using LanesOf = typename LaneVector<Number, count>::Type;

// How many of 64 bits fit one of this processor's vectors: 8, 4 or 2. The compiler takes any longer
// vector through memory, which is ten times as slow.
inline std::size_t native_lanes() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512dq")) return 8;
  if (__builtin_cpu_supports("avx2")) return 4;
#endif
  return 2;
}

// Calls `use.operator()<count>()`.
template <class Use>
void with_lanes(std::size_t count, Use use) {
  if (count == 8) return use.template operator()<8>();
  if (count == 4) return use.template operator()<4>();
  use.template operator()<2>();
}

}  // namespace freezeframe
