// Makes the automatic keys of one run of a gateway.
//
// They count nanoseconds, so that a later run's are greater and need no look-up. Nothing else rests
// on the clock being right: a key that is not above its sensor's greatest is looked up, and this
// run knows the age of its own. Their low bits are the run's own mark, since two runs may count the
// same nanoseconds: side by side, or by clocks that differ.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/host.h"
#include "wire/counts.h"

namespace freezeframe::gateway {

class KeyMaker {
 public:
  KeyMaker(Now now, std::uint64_t random);

  // Before any key is made: the wall clock is wrong, and this is the time.
  void start_again(Now now);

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

  std::uint64_t greatest() const;

  const std::uint64_t random_;
  Uptime began_;
  std::uint64_t first_;
  std::atomic<std::uint64_t> origin_ = first_;         // What `began_` is numbered.
  std::array<std::atomic<std::uint64_t>, 64> last_{};  // Each for some of the sensors.
  std::uint64_t caught_up_at_ = 0;                     // Lower keys were made from `first_`.
};

}  // namespace freezeframe::gateway
