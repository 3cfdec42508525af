// Instants, durations and stamps. All are whole nanoseconds; none ever passes through a float.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace freezeframe {

using Duration = std::chrono::nanoseconds;

// Nanoseconds since 1970 in UTC, leap seconds not counted.
using Instant = std::chrono::sys_time<Duration>;

// What a sensor's own clock said. It has a type of its own because that clock may be wrong: only
// a gateway may turn it into an Instant.
struct SensorClock {};
using SensorTime = std::chrono::time_point<SensorClock, Duration>;

// Minus and plus infinity, in 1823 and 2116. Every stamp lies strictly between them, and the
// difference of any two instants in that span fits a Duration.
constexpr Instant beginning_of_time{Duration{1 - (std::int64_t{1} << 62)}};
constexpr Instant end_of_time{Duration{(std::int64_t{1} << 62) - 1}};

// Decides which snapshots hold a record: those at `instant` or later, whatever `logical` is.
struct Stamp {
  Instant instant;
  std::uint32_t logical = 0;
  auto operator<=>(const Stamp&) const = default;
};

}  // namespace freezeframe
