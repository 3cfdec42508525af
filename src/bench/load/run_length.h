// The length of a run of rows, found in steps that a compiler can vectorise.
#pragma once

#include <cstddef>
#include <cstdint>

namespace freezeframe::bench {

// How many of the first `rows` have a `mismatch` of zero. It should have no branch.
template <class Mismatch>
std::size_t streak(std::size_t rows, const Mismatch& mismatch) {
  constexpr std::size_t step = 16;
  std::size_t length = 0;
  for (; length + step <= rows; length += step) {
    std::uint64_t any = 0;
    for (std::size_t row = 0; row < step; ++row) any |= mismatch(length + row);
    if (any != 0) break;
  }
  while (length < rows && mismatch(length) == 0) ++length;
  return length;
}

}  // namespace freezeframe::bench
