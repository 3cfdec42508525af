// Simulated phasor measurement units that speak C37.118.2, for trying `gateway` and `probe`.
#pragma once

#include <functional>

#include "base/host.h"
#include "runtime/network/address.h"

namespace freezeframe::devices {

struct SimulatedDevices {
  Address first;  // Each device takes the next port, for both TCP and UDP.
  unsigned count = 4;
  unsigned pmus = 1;  // In each device.
  unsigned rate = 60;

  // After their stamps, as real ones send. The devices are spread evenly over this span.
  Duration least_delay = 20ms;
  Duration greatest_delay = 80ms;
};

// Serves any number of clients on this thread. `keep_going` is called once the ports are open, and
// then every few milliseconds. Gives the number of records sent.
Result<std::uint64_t> serve(const SimulatedDevices& devices,
                            const std::function<bool()>& keep_going);

}  // namespace freezeframe::devices
