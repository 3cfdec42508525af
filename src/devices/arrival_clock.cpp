#include "devices/arrival_clock.h"

namespace freezeframe::devices {
namespace {

constexpr Duration step_min = 5ms;
constexpr Duration reading_time_max = 1ms;

// No sum of three of these overflows.
constexpr Duration stored_max = std::chrono::years(95);

Duration bounded(Duration stored) { return std::clamp(stored, -stored_max, stored_max); }

}  // namespace

ArrivalClock::ArrivalClock(const Setting& stored)
    : setting_{stored.boot, bounded(stored.less_uptime), bounded(stored.gateways_lead)} {}

Duration ArrivalClock::wall_lead() const {
  for (;;) {
    const Instant before = now();
    const Instant wall = wall_now();
    if (const Instant after = now(); after - before < reading_time_max) return wall - after;
  }
}

Instant ArrivalClock::take_over(Instant arrival, const ArrivalClock& earlier) const {
  if (is_of_another_boot(arrival)) return arrival;
  arrival = Instant{bounded(arrival.time_since_epoch())};
  if (is_same_boot(setting_.boot, earlier.setting_.boot)) {
    return std::clamp(arrival + (setting_.less_uptime - earlier.setting_.less_uptime),
                      other_boots_end, now());
  }
  const Duration shown = arrival.time_since_epoch() + earlier.setting_.gateways_lead;
  return Instant{std::clamp(shown, 1ns, stored_max) - other_boots_lie_back};
}

bool ArrivalClock::follow(Instant reading) {
  const Duration lead = reading - now();
  return std::chrono::abs(lead - std::exchange(setting_.gateways_lead, lead)) < step_min;
}

Now ArrivalClock::gateways_now() const {
  const Uptime steady = steady_now();
  return {retimed(Instant{steady.time_since_epoch() + setting_.less_uptime}), steady};
}

}  // namespace freezeframe::devices
