#include "devices/feed.h"

#include "runtime/clock.h"
#include "runtime/socket.h"

namespace freezeframe::devices {
namespace {

constexpr Duration poll_period = 1ms;
constexpr Duration tick_period = 5ms;

// After a change of configuration, the frontier waits this long for the new sensor. It is a silent
// gateway's grace.
constexpr Duration admission_wait_max = 500ms;

// A poller gives at most 1,024 sockets at a time, and a device has one or two.
constexpr std::size_t devices_per_wait = 512;

}  // namespace

Result<std::unique_ptr<Feed>> Feed::open(const std::vector<DeviceSettings>& settings) {
  allow_many_descriptors();
  auto feed = std::make_unique<Feed>();
  feed->poller_ = TRY(runtime::Poller::create());
  for (const DeviceSettings& each : settings) {
    Device& device = *feed->devices_.emplace_back(std::make_unique<Device>(each, feed->offers_));
    device.link = TRY(Link::open(device.settings, *feed->poller_, device));
  }
  return feed;
}

Source::Progress Feed::poll(Instant now, Intake& intake) {
  const std::lock_guard lock(mutex_);
  const Uptime steady = steady_now();
  offers_.open(intake, now);
  Progress progress{now + poll_period};
  for (std::size_t covered = 0; covered < devices_.size(); covered += devices_per_wait) {
    poller_->wait(long_ago);
    poller_->dispatch(steady);
  }
  if (steady >= tick_at_) {
    tick_at_ = steady + tick_period;
    for (const auto& device : devices_) device->link->tick(steady);
  }
  for (const auto& device : devices_) {
    const auto waiting_since = device->offer_waiting();
    if (waiting_since && now - *waiting_since < admission_wait_max) progress.backlog = true;
  }
  offers_.flush();
  return progress;
}

void Feed::visit(const std::function<void(std::size_t, Device&)>& each) {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < devices_.size(); ++index) each(index, *devices_[index]);
}

}  // namespace freezeframe::devices
