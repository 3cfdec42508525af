// What a gateway says of its devices: in its metrics, in `status`, and when it stops.
#pragma once

#include "devices/feed.h"
#include "runtime/monitoring/metrics.h"

namespace freezeframe::devices {

struct DeviceReport {
  std::string device;
  bool up = false;
  bool awaited = true;
  bool locked = false;
  bool buffer_capped = false;
  std::uint64_t frames = 0;
  std::uint64_t missing = 0;
  std::optional<Instant> last_arrival;
  Duration last_delay{};
  LinkLosses link;
  RouteLosses records;
  std::string refusal;                // Why some PMU of it is not recorded.
  std::vector<std::string> troubles;  // All else that is wrong with it now.
  // Of its gateway. Substations often use the same addresses, and only a pair shares these two.
  std::string slot;
  std::string dataset;
};

LinkLosses losses_of(const Tap& tap);

// The settings' lists are read under the feed's lock, where a reload changes them.
std::vector<DeviceReport> report_devices(Feed& feed, const GatewaySettings& settings);

void add_metrics(Metrics& metrics, const std::vector<DeviceReport>& devices);

// A sentence for each fault, and one for all past the first few.
std::vector<std::string> alarms_of(const std::vector<DeviceReport>& devices);

}  // namespace freezeframe::devices
