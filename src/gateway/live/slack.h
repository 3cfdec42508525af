// How long a turn may be put off although someone waits for it.
#pragma once

#include "base/host.h"

namespace freezeframe::gateway {

// Taking each record and each gap's end as it comes takes thousands of turns a second. That gains
// little while every picture waits out a long lateness, so there they wait a small share of the
// seal's lag. See journal/untidy-traffic.md.
constexpr Duration slack_behind(Instant clock, Instant seal, Duration lateness) {
  constexpr int lag_per_slack = 24;
  constexpr Duration slack_min = 300us;  // Less would save no turn.
  constexpr Duration slack_max = 2ms;
  const Duration slack = (clock - std::max(seal, clock - lateness)) / lag_per_slack;
  return slack >= slack_min ? std::min(slack, slack_max) : 0ns;
}

}  // namespace freezeframe::gateway
