// How long frames have lately taken to reach the gateway. It tells a record that is late by its
// path from one that waited in the gateway, for which no `lateness` would be the remedy.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "devices/timing.h"
#include "freezeframe/catalog.h"

namespace freezeframe::devices {

// One thread adds, and any may read.
class RecentDelay {
 public:
  void add(SensorTime time, Instant arrival) {
    const Duration delay = arrival.time_since_epoch() - time.time_since_epoch();
    if (arrival >= period_ends_) [[unlikely]] {
      period_ends_ = arrival + timing::delays_kept_for;
      earlier_ = present_.exchange(delay);
    }
    if (delay > present_.load(std::memory_order_relaxed)) present_ = delay;
  }

  Duration greatest() const { return std::max<Duration>(present_, earlier_); }

 private:
  Instant period_ends_ = beginning_of_time;
  std::atomic<Duration> present_{};
  std::atomic<Duration> earlier_{};
};

// Thread-safe, and apart from the feed's lock, since verdicts are explained while that is held.
class SensorDelays {
 public:
  void follow(SensorId sensor, std::shared_ptr<const RecentDelay> delay) {
    const std::lock_guard lock(mutex_);
    delays_[sensor] = std::move(delay);
  }

  // Zero for a sensor that only the spool has.
  Duration greatest_of(SensorId sensor) {
    const std::lock_guard lock(mutex_);
    const auto found = delays_.find(sensor);
    return found != delays_.end() ? found->second->greatest() : Duration();
  }

 private:
  std::mutex mutex_;
  std::map<SensorId, std::shared_ptr<const RecentDelay>> delays_;
};

}  // namespace freezeframe::devices
