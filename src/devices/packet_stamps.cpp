#include "devices/packet_stamps.h"

#include <algorithm>

#include "devices/timing.h"

namespace freezeframe::devices {
namespace {

// Two readings of the wall clock's lead differ by less, unless that clock was set.
constexpr Duration step_min = 5ms;

}  // namespace

Instant PacketStamps::arrival_of(std::optional<Instant> stamp, Instant not_before, Instant now,
                                 Duration wall_lead) {
  if (wall_lead_ && wall_lead >= *wall_lead_ + step_min) {
    lead_before_step_ = *wall_lead_;
    step_seen_at_ = now;
  }
  wall_lead_ = wall_lead;
  if (!stamp) return now;
  const bool may_precede_step =
      not_before < step_seen_at_ && *stamp - lead_before_step_ < now + step_min;
  const Instant arrival = *stamp - (may_precede_step ? lead_before_step_ : wall_lead);
  // A stamp that cannot be true says nothing, and least of all that the packet came first.
  if (arrival + timing::early_from < not_before) return now;
  return std::min(std::max(arrival, not_before), now);
}

}  // namespace freezeframe::devices
