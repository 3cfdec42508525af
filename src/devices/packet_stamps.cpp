#include "devices/packet_stamps.h"

#include <algorithm>
#include <utility>

#include "devices/timing.h"

namespace freezeframe::devices {
namespace {

// Two readings of the wall clock's lead differ by less, unless that clock was set.
constexpr Duration step_min = 5ms;

constexpr std::size_t steps_max = 16;

// A stamp that cannot be true says nothing, and least of all that the packet came first.
Instant within(Instant arrival, Instant not_before, Instant now) {
  if (arrival + timing::early_from < not_before) return now;
  return std::min(std::max(arrival, not_before), now);
}

}  // namespace

void PacketStamps::note_lead(Duration wall_lead, Instant now) {
  const Duration before = std::exchange(wall_lead_, wall_lead).value_or(wall_lead);
  if (std::chrono::abs(wall_lead - before) < step_min) return;
  if (steps_.size() == steps_max) steps_.erase(steps_.begin());
  steps_.push_back({before, now});
}

void PacketStamps::forget_steps_before(Instant not_before) {
  std::erase_if(steps_, [&](const Step& step) { return step.seen_at <= not_before; });
}

Instant PacketStamps::arrival_of(std::optional<Instant> stamp, Instant not_before, Instant now,
                                 Duration wall_lead) {
  note_lead(wall_lead, now);
  if (!stamp) return now;
  forget_steps_before(not_before);
  Instant arrival = *stamp - wall_lead;
  for (const Step& step : steps_) {
    if (const Instant other = *stamp - step.lead_before; other < now + step_min)
      arrival = std::max(arrival, other);
  }
  return within(arrival, not_before, now);
}

Instant PacketStamps::arrival_in_stream(Instant stamp, Instant last, Instant not_before,
                                        Instant now) {
  Instant arrival = stamp - wall_lead_.value_or(0s);
  if (steps_.empty()) [[likely]]
    return within(arrival, not_before, now);
  forget_steps_before(not_before);
  const auto is_possible = [&](Instant each) {
    return each > std::max(last, not_before) - step_min && each < now + step_min;
  };
  for (const Step& step : steps_) {
    const Instant other = stamp - step.lead_before;
    if (is_possible(other) && (other < arrival || !is_possible(arrival))) arrival = other;
  }
  return within(arrival, not_before, now);
}

}  // namespace freezeframe::devices
