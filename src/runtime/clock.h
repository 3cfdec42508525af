// The real clocks, and real randomness.
#pragma once

#include <random>

#include "base/host.h"

namespace freezeframe {

inline Uptime steady_now() { return std::chrono::steady_clock::now(); }
inline Instant wall_now() { return std::chrono::system_clock::now(); }
inline Now real_now() { return {wall_now(), steady_now()}; }

// It also changes if the machine has been suspended, since the monotonic clock then stood still.
BootId this_boot();

inline std::uint64_t random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace freezeframe
