// True time: the wall clock of the machine on which the readers run.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "runtime/clock.h"

namespace freezeframe::bench {

// On that machine it is simply the wall clock. On another, one thread feeds it round trips to that
// machine, as NTP would, and any thread may read it or a copy of it.
class TrueClock {
 public:
  using Offset = std::atomic<Duration>;  // From the steady clock, which no time service steps.

  TrueClock() = default;

  // With the offset in shared memory, one process keeps the time for all on its machine.
  explicit TrueClock(std::shared_ptr<Offset> offset) : offset_(std::move(offset)) {}

  Instant now() const {
    const Duration offset = *offset_;
    return offset == Duration{} ? wall_now() : Instant{steady_now().time_since_epoch() + offset};
  }

  bool is_of_another_machine() const { return offset_->load() != Duration{}; }

  // A question left at `sent` and its answer, `told`, came at `received`.
  void observe(Uptime sent, Instant told, Uptime received);

  // Jumps to the best estimate. From then on the clock only slews.
  void settle();

  // The most that the estimate can be wrong: half of its round trip, and the drift since.
  Duration error_bound() const { return error_bound_; }

 private:
  struct Sample {
    Duration round_trip;
    Duration offset;
    Uptime taken;

    Duration error_bound(Uptime now) const;
  };

  std::optional<Sample> best_;
  Duration error_bound_{};
  std::shared_ptr<Offset> offset_ = std::make_shared<Offset>();
};

}  // namespace freezeframe::bench
