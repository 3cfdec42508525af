#include "devices/read_plan.h"

#include <algorithm>
#include <map>

#include "base/host.h"
#include "devices/timing.h"

namespace freezeframe::devices {
namespace {

constexpr double rate_for_allowance_max = 1e6;

}  // namespace

std::vector<Duration> plan_reads(std::span<const Pace> devices, Duration default_lateness) {
  std::map<GroupId, Duration> slowest;
  double rate = 0;
  for (const Pace& device : devices) {
    const Duration lateness = device.lateness.value_or(default_lateness);
    if (device.delay > lateness) continue;  // Its records are late, and no seal follows them.
    for (const GroupId group : device.groups)
      slowest[group] = std::max(slowest[group], device.delay);
    if (device.period > 0s) rate += 1.0s / device.period;
  }
  const auto allowance = std::chrono::round<Duration>(timing::allowance_max *
                                                      std::min(rate / rate_for_allowance_max, 1.0));
  std::vector<Duration> plan;
  for (const Pace& device : devices) {
    const Duration lateness = device.lateness.value_or(default_lateness);
    if (device.delay > lateness || device.period == 0s) {
      plan.emplace_back();
      continue;
    }
    Duration awaited = lateness;
    for (const GroupId group : device.groups) awaited = std::min(awaited, slowest[group]);
    // A device that uses Nagle's algorithm holds frames back until a read has acknowledged the
    // last, so they may wait through two.
    const Duration gathering = std::min({(awaited - device.delay) / 2 + allowance,
                                         (lateness - device.delay) / 4, timing::gathering_max});
    plan.push_back(gathering >= 2 * device.period ? gathering : 0s);
  }
  return plan;
}

}  // namespace freezeframe::devices
