// Reading what a disk holds, and not the kernel's copy of it.
#pragma once

#include <cstdint>
#include <span>

namespace freezeframe {

// Whether it could fill `into`. It cannot on a file system without direct I/O, for example. It
// leaves the kernel's cache as it is, since reads of recent history need that.
bool read_uncached(int file, std::uint64_t offset, std::span<std::uint8_t> into);

}  // namespace freezeframe
