// Asks for bytes that will soon be wanted, from memory that the processor could not foresee.
#pragma once

#include <algorithm>
#include <cstddef>

namespace freezeframe::storage {

// Past the first few, it follows by itself.
[[gnu::always_inline]] inline void prefetch_bytes(const void* first, std::size_t size) {
  constexpr std::size_t line_size = 64;
  constexpr std::size_t bytes_max = 4096;
  for (std::size_t at = 0; at < std::min(size, bytes_max); at += line_size) {
    __builtin_prefetch(static_cast<const char*>(first) + at);
  }
  asm volatile("");  // Or the compiler drops each call of a function that does nothing else.
}

}  // namespace freezeframe::storage
