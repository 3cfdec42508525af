// Times each frame's arrival once, by a clock that is never set: the monotonic one, counted from
// the wall clock's first reading. The gateway's clock may be moved at any time, so what that showed
// at an arrival is worked out only when it is needed.
#pragma once

#include <algorithm>
#include <optional>

#include "runtime/clock.h"

namespace freezeframe::devices {

class ArrivalClock {
 public:
  // What a later run needs to make sense of its arrivals. It is stored, so new fields go at the
  // end.
  struct Setting {
    BootId boot{};
    Duration less_uptime{};
    Duration gateways_lead{};
  };

  ArrivalClock() = default;
  explicit ArrivalClock(const Setting& stored);

  const Setting& setting() const { return setting_; }
  Instant now() const { return Instant{steady_now().time_since_epoch() + setting_.less_uptime}; }

  // The kernel stamps a packet by the wall clock, so only its age is used. If that clock has
  // stepped since, the age is still held to what is possible.
  Instant arrival_of(std::optional<Instant> stamp, Instant not_before) const {
    const Duration age = stamp ? wall_now() - *stamp : 0ns;
    const Instant latest = now();
    return std::min(std::max(latest - age, not_before), latest);
  }

  // How far the wall clock is ahead of this one. A pause between the two readings does not count.
  Duration wall_lead() const;

  // An arrival that an earlier run timed. The monotonic clock carries it over exactly, but not
  // across a boot. Then it keeps what the gateway's clock had shown, however this run's is moved.
  Instant take_over(Instant arrival, const ArrivalClock& earlier) const;
  static bool is_of_another_boot(Instant arrival) {
    return arrival > beginning_of_time && arrival < other_boots_end;
  }

  // ---- The gateway's clock ----

  // Takes a reading of it. False if that is out of step with the last: the clock has moved, or the
  // process was paused after reading it.
  bool follow(Instant reading);

  // What it showed at that arrival.
  Instant retimed(Instant arrival) const {
    if (is_of_another_boot(arrival)) [[unlikely]]
      return arrival + other_boots_lie_back;
    const bool is_a_time = arrival > beginning_of_time && arrival < end_of_time;
    return is_a_time ? arrival + setting_.gateways_lead : arrival;
  }

  Now gateways_now() const;

 private:
  // Arrivals of other boots come before all of this one's, in a span that no clock shows.
  static constexpr Duration other_boots_lie_back = Instant{} - beginning_of_time;
  static constexpr Instant other_boots_end = Instant{} - std::chrono::years(10);

  Setting setting_{this_boot(), wall_now().time_since_epoch() - steady_now().time_since_epoch()};
};

}  // namespace freezeframe::devices
