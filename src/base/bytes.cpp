#include "base/bytes.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace freezeframe {

std::uint64_t checksum(ByteSpan bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace freezeframe
