// All of a gateway's devices, as one source.
#pragma once

#include <mutex>

#include "devices/device.h"

namespace freezeframe::devices {

class Feed : public Source {
 public:
  static Result<std::unique_ptr<Feed>> open(const std::vector<DeviceSettings>& settings);

  Progress poll(Instant now, Intake& intake) override;

  // For other threads. It holds up the gateway, so it must be quick.
  void visit(const std::function<void(std::size_t index, Device& device)>& each);

 private:
  std::mutex mutex_;
  std::unique_ptr<runtime::Poller> poller_;
  Offers offers_;
  std::vector<std::unique_ptr<Device>> devices_;
  Uptime tick_at_ = long_ago;
};

}  // namespace freezeframe::devices
