#include "bench/load/true_clock.h"

#include <algorithm>

namespace freezeframe::bench {
namespace {

// Two crystals drift apart by up to 33 ppm. At five samples a second, the slew is 200 ppm.
constexpr int drift_one_in = 30'000;
constexpr Duration slew_max = 40us;

}  // namespace

Duration TrueClock::Sample::error_bound(Uptime now) const {
  return round_trip / 2 + (now - taken) / drift_one_in;
}

// A full link delays one direction only. So however long that lasts, a quick round trip from before
// it stands until the drift since could be the greater error.
void TrueClock::observe(Uptime sent, Instant told, Uptime received) {
  const Duration round_trip = received - sent;
  const Sample sample{round_trip,
                      told.time_since_epoch() - sent.time_since_epoch() - round_trip / 2, received};
  if (!best_ || sample.error_bound(received) <= best_->error_bound(received)) best_ = sample;
  error_bound_ = best_->error_bound(received);
  if (const Duration offset = *offset_; offset != Duration{}) {
    *offset_ = std::clamp(best_->offset, offset - slew_max, offset + slew_max);
  }
}

void TrueClock::settle() { *offset_ = best_.value().offset; }

}  // namespace freezeframe::bench
