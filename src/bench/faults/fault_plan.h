// Which processes each event strikes, drawn from the seed before the run starts.
#pragma once

#include "bench/load/scenario.h"

namespace freezeframe::bench {

// A place in a roster. The node that has it may change, so it is looked up when the fault strikes.
struct Seat {
  std::uint32_t group = 0;
  std::uint32_t position = 0;
  auto operator<=>(const Seat&) const = default;
};

struct Strike {
  Occurrence when;
  std::vector<Seat> seats;
  std::vector<std::uint32_t> gateways;
  std::vector<std::uint32_t> collectors;
};

// In order of their starts. A draw prefers groups that have no fault, and never leaves a majority
// of a group with faulty disks; only a `group` or `all` target, which asks for that, can.
std::vector<Strike> plan_faults(const Scenario& scenario, std::uint32_t gateways);

}  // namespace freezeframe::bench
