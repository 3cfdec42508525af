// Turns the kernel's stamps of one link's packets into arrivals. A stamp is by the wall clock,
// which may have stepped forward while the packet waited. Taken as it is, it would then make a
// sound frame seem to have come before its time. So where a stamp can be read two ways, the later
// one stands.
#pragma once

#include <optional>
#include <vector>

#include "runtime/clock.h"

namespace freezeframe::devices {

class PacketStamps {
 public:
  // The packet came between `not_before` and `now`, by the `ArrivalClock`. The wall clock is now
  // `wall_lead` ahead of that.
  Instant arrival_of(std::optional<Instant> stamp, Instant not_before, Instant now,
                     Duration wall_lead);

  // For packets that follow each other closely, and are read in order. There a step shows as a jump
  // of the stamps, so the arrival is the earliest that is not before the last packet's. A later one
  // could give a sample the wrong second. Call `note_lead` first.
  Instant arrival_in_stream(Instant stamp, Instant last, Instant not_before, Instant now);

  void note_lead(Duration wall_lead, Instant now);

 private:
  struct Step {
    Duration lead_before{};
    Instant seen_at;
  };

  void forget_steps_before(Instant not_before);

  std::optional<Duration> wall_lead_;
  std::vector<Step> steps_;  // That a waiting packet may be from before. Oldest first.
};

}  // namespace freezeframe::devices
