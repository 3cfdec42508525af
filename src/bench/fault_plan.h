// Which processes each event strikes, drawn from the seed before the run starts.
#pragma once

#include "bench/scenario.h"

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
};

// A time in which a gateway was not running or could not be heard. "On time" protects no record
// that reaches it then.
struct Outage {
  std::uint32_t gateway = 0;
  Elapsed from{};
  Elapsed until{};
};

// A gateway's grace, less a margin.
constexpr Duration stream_may_close_after = 400ms;

// If the stream may have closed, the outage also takes in the time to open a new one, and all
// earlier records that have no verdict yet. So tell the checker as it starts, and no sooner.
Outage outage_of(std::uint32_t gateway, Elapsed from, Elapsed until);

// In order of their starts. A draw prefers groups that have no fault, and never leaves a majority
// of a group with faulty disks; only a `group` or `all` target, which asks for that, can.
std::vector<Strike> plan_faults(const Scenario& scenario, std::uint32_t gateways);

}  // namespace freezeframe::bench
