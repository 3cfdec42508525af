// XXH3 for processors with AVX2, where it is about three times quicker. This file is compiled with
// -mavx2, so it includes nothing that other files share: the linker could pick its copy for all.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace freezeframe {

uint64_t checksum_avx2(const void* data, size_t size, uint64_t seed) {
  const uint64_t hash = XXH3_64bits_withSeed(data, size, seed);
#ifdef __AVX2__
  // GCC 12 leaves this out. On Intel's cores, older vector instructions then stall.
  __builtin_ia32_vzeroupper();
#endif
  return hash;
}

}  // namespace freezeframe
