#include "runtime/files/uncached_read.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <memory>

#include "runtime/descriptor.h"

namespace freezeframe {
namespace {

// Direct I/O needs its offset, size and memory aligned to the device's blocks, which divide this.
constexpr std::size_t block_size = 4096;

struct alignas(block_size) Block {
  std::array<std::uint8_t, block_size> bytes;
};

}  // namespace

bool read_uncached(int file, std::uint64_t offset, std::span<std::uint8_t> into) {
  // O_DIRECT would affect every user of `file`, so it is opened again. Its name may have gone.
  const Descriptor direct(
      ::open(fmt::format("/proc/self/fd/{}", file).c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!direct) return false;
  const std::size_t skipped = offset % block_size;
  const std::size_t count = (skipped + into.size()) / block_size + 1;
  const auto blocks = std::make_unique_for_overwrite<Block[]>(count);  // NOLINT(*-avoid-c-arrays)
  const ssize_t got =
      ::pread(direct.get(), blocks.get(), count * block_size, static_cast<off_t>(offset - skipped));
  // A read may also fall short at a bad sector, which only a further read would report.
  if (got < 0 || static_cast<std::size_t>(got) < skipped + into.size()) return false;
  std::copy_n(reinterpret_cast<const std::uint8_t*>(blocks.get()) + skipped, into.size(),
              into.data());
  return true;
}

}  // namespace freezeframe
