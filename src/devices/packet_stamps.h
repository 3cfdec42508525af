// Turns the kernel's stamps of one link's packets into arrivals. A stamp is by the wall clock,
// which may have stepped forward while the packet waited. Taken as it is, it would then make a
// sound frame seem to have come before its time. So where a stamp can be read two ways, the later
// one stands.
#pragma once

#include <optional>

#include "runtime/clock.h"

namespace freezeframe::devices {

class PacketStamps {
 public:
  // The packet came between `not_before` and `now`, by the `ArrivalClock`. The wall clock is now
  // `wall_lead` ahead of that.
  Instant arrival_of(std::optional<Instant> stamp, Instant not_before, Instant now,
                     Duration wall_lead);

 private:
  std::optional<Duration> wall_lead_;
  Duration lead_before_step_{};
  Instant step_seen_at_ = beginning_of_time;
};

}  // namespace freezeframe::devices
