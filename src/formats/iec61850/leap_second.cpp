#include "formats/iec61850/leap_second.h"

#include <utility>

#include "formats/recording.h"

namespace freezeframe::formats::iec61850 {

using namespace std::chrono_literals;

std::optional<SensorTime> LeapSecond::midnight_near(SensorTime time) {
  const SensorTime midnight = std::chrono::round<std::chrono::days>(time);
  if (time < midnight - 1500ms || time > midnight + 1s ||
      !may_follow_leap_second(midnight.time_since_epoch()) || midnight == SensorTime())
    return std::nullopt;
  return midnight;
}

void LeapSecond::follow_step(SensorTime time, Duration lead) {
  const Duration step = lead - std::exchange(lead_, lead).value_or(lead);
  if (std::chrono::abs(step + 1s) > 50ms) return;
  if (const auto midnight = midnight_near(time))
    std::tie(midnight_, stepped_lead_) = std::pair(*midnight, lead);
}

std::uint32_t LeapSecond::place_before_midnight(SensorTime& time, Duration lead) const {
  if (lead > stepped_lead_ + 500ms || time < midnight_ - 3s) return 0;
  if (time >= midnight_ - 1s) return flag::leap_second;
  time += 1s;  // It was on its way at the step.
  return 0;
}

}  // namespace freezeframe::formats::iec61850
