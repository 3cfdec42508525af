// Looks up the names in a device's settings, without ever waiting for an answer.
#pragma once

#include <future>

#include "devices/settings.h"

namespace freezeframe::devices {

struct Places {
  std::optional<SocketAddress> peer;    // Where commands go.
  std::optional<SocketAddress> local;   // Where datagrams come.
  std::optional<SocketAddress> sender;  // The only host that they may come from.

  bool operator==(const Places& other) const;
};

// Of a name with several addresses, each `attempt` takes the next. The answer is ready at once
// unless there is a name.
std::future<Result<Places>> look_up_places(const DeviceSettings& settings, std::size_t attempt);

}  // namespace freezeframe::devices
