// XXH3 for processors with AVX2, where it is about three times quicker. This file is compiled with
// -mavx2, so it includes nothing that other files share: the linker could pick its copy for all.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace freezeframe {

uint64_t checksum_avx2(const void* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace freezeframe
