// Makes the automatic keys of one run of a gateway.
//
// They count nanoseconds, so that a later run's are greater and need no look-up. Nothing else rests
// on the clock being right: a key that is not above its sensor's greatest is looked up, and this
// run knows the age of its own.
#pragma once

#include <atomic>
#include <optional>

#include "base/host.h"
#include "wire/counts.h"

namespace freezeframe::gateway {

class KeyMaker {
 public:
  KeyMaker(Now now, std::uint64_t random);

  // From any thread.
  Key next(SensorId sensor, Uptime now);

  // The nodes have confirmed that this is the time. Keys catch up with it, and never go back.
  void on_clock_confirmed(Instant clock, Uptime now);

  // No key that was made by a right clock, or by this run, is above this.
  std::uint64_t bound(Instant clock) const;

  // How long ago this run made the key. Nothing if it cannot have made it.
  std::optional<Duration> age_of(const Key& key, Uptime now) const;

 private:
  std::uint64_t seq_at(Uptime now) const;

  const Uptime began_;
  const std::uint64_t first_;
  std::atomic<std::uint64_t> origin_ = first_;  // What `began_` is numbered.
  std::atomic<std::uint64_t> last_ = first_;
  std::uint64_t caught_up_at_ = 0;  // Lower keys were made from `first_`.
};

}  // namespace freezeframe::gateway
