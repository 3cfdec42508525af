// How long reads stay slow once a fault has ended.
#pragma once

#include <vector>

#include "bench/load/scenario.h"

namespace freezeframe::bench {

class Recovery {
 public:
  static constexpr Duration quick_below = 50ms;

  // For each live read, in any order. One that was refused has no lag.
  void add(Elapsed instant, std::optional<Duration> lag);

  // From `end` until lag stays under `quick_below`. What begins after `next_fault` is that one's.
  Duration after(Elapsed end, Elapsed next_fault) const;

 private:
  enum class Reads : std::uint8_t { none, quick, slow };
  static constexpr Duration step = 5ms;

  std::vector<Reads> steps_;
};

}  // namespace freezeframe::bench
