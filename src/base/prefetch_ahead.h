// Asks for memory that will soon be read, where the processor would not guess it.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace freezeframe {

// The line that lies so many bytes on. It may lie past the end.
[[gnu::always_inline]] inline void prefetch_ahead(const void* from, std::size_t bytes = 64) {
  // NOLINTNEXTLINE(*-int-to-ptr)
  __builtin_prefetch(reinterpret_cast<void*>(std::bit_cast<std::uintptr_t>(from) + bytes));
}

}  // namespace freezeframe
