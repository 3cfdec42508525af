// All the ways in which the three kinds of gateway differ. Code asks for the trait that it depends
// on, and never for the kind.
#pragma once

#include "base/host.h"
#include "freezeframe/gateway.h"

namespace freezeframe::gateway {

struct Policy {
  // Unless a grace is set, the replicas wait at least this long for it.
  Duration grace_min = 500ms;

  // Other processes have had its slot, or will. Otherwise every stream of the slot is its own.
  bool has_named_slot = false;

  // A later run of the slot pushes an earlier one aside.
  bool numbers_runs = false;

  // Another gateway runs in the same slot, and takes a group over if this one falls silent there.
  bool shares_slot = false;

  // That one hears the same sensors, so the two must agree on each record's key and verdict.
  bool shares_sensors = false;

  // Otherwise the seal passes a record with no time that waits, which is then stamped later.
  bool untimed_holds_seal = false;

  // Otherwise its live batches carry its late records, and none passes another.
  bool has_side_streams = false;

  // Its records come from callers, who may wait for each verdict and can be made to wait for room.
  bool has_callers = false;

  // They mostly read the times from this machine's clock, or else send old records or no times.
  bool times_by_own_clock = false;

  // It may end or fall idle at any moment, so it makes moves at once and lets idle sensors go.
  bool is_short_lived = false;
};

constexpr Policy script_policy{
    .grace_min = 100ms, .has_callers = true, .times_by_own_clock = true, .is_short_lived = true};

constexpr Policy lone_policy{
    .has_named_slot = true, .numbers_runs = true, .has_side_streams = true};

constexpr Policy pair_policy{.has_named_slot = true,
                             .shares_slot = true,
                             .shares_sensors = true,
                             .untimed_holds_seal = true,
                             .has_side_streams = true};

inline Policy policy_for(const GatewayOptions& options) {
  if (options.slot.empty()) return script_policy;
  return options.standby ? pair_policy : lone_policy;
}

}  // namespace freezeframe::gateway
