// How long each device's frames may gather in its socket.
//
// A read costs ten times what a frame does, so a device that sends often is better read seldom.
// That delays no picture as long as its frames are read before those of its group's slowest device
// arrive, since the seal follows that one.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "freezeframe/ids.h"
#include "freezeframe/time.h"

namespace freezeframe::devices {

struct Pace {
  std::vector<GroupId> groups;       // Of its sensors.
  Duration delay{};                  // From its stamps to their arrival, at the least.
  Duration period{};                 // Zero unless it reports steadily, by a clock that is trusted.
  std::optional<Duration> lateness;  // Of its class, unless that is the default one.
};

// For each device; zero if it is to be read as its frames come.
std::vector<Duration> plan_reads(std::span<const Pace> devices, Duration default_lateness);

}  // namespace freezeframe::devices
