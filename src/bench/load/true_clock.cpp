#include "bench/load/true_clock.h"

#include <algorithm>

namespace freezeframe::bench {
namespace {

// At 20 samples a second: a memory of 3 s, in which a crystal drifts some 100 us, and a slew of
// 200 ppm, which outruns it.
constexpr std::size_t samples_max = 64;
constexpr Duration slew_max = 10us;

}  // namespace

const TrueClock::Sample& TrueClock::best() const {
  return *std::ranges::min_element(samples_, {}, &Sample::round_trip);
}

void TrueClock::observe(Uptime sent, Instant told, Uptime received) {
  const Duration round_trip = received - sent;
  samples_.push_back(
      {round_trip, told.time_since_epoch() - sent.time_since_epoch() - round_trip / 2});
  if (samples_.size() > samples_max) samples_.pop_front();
  if (const Duration offset = *offset_; offset != Duration{}) {
    *offset_ = std::clamp(best().offset, offset - slew_max, offset + slew_max);
  }
}

void TrueClock::settle() { *offset_ = best().offset; }

}  // namespace freezeframe::bench
