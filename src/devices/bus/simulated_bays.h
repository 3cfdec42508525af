// A made-up substation on a network interface. Each bay has a merging unit that sends 9-2LE, and
// the first has a relay that sends GOOSE.
#pragma once

#include <functional>
#include <optional>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe::devices {

struct SimulatedBays {
  std::string interface;
  unsigned count = 1;
  unsigned rate = 4000;
  unsigned together = 1;  // Samples in a frame.
  // Phase A of the first bay then goes to earth. Its relay trips, its breaker opens, and a second
  // later it closes again.
  std::optional<Duration> fault_after;

  unsigned nominal_hertz() const { return rate % 60 == 0 ? 60 : 50; }
};

// Sends for as long as `goes_on`, which is asked each millisecond. Gives the number of samples.
Result<std::uint64_t> serve(const SimulatedBays& bays, const std::function<bool()>& goes_on);

}  // namespace freezeframe::devices
