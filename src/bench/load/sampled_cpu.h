// The CPU time of work that is done in many short stretches, between other work of its thread.
#pragma once

#include <atomic>

#include "bench/load/random.h"
#include "freezeframe/time.h"

namespace freezeframe::bench {

// Reading a thread's CPU clock is a system call, so only a random few of the stretches are timed.
// One thread at a time may time a stretch, and any may read the total.
class SampledCpu {
 public:
  static constexpr int one_in = 64;

  // Runs from its construction until its destruction.
  class Stretch {
   public:
    explicit Stretch(SampledCpu& owner)
        : owner_(owner.dice_.below(one_in) == 0 ? &owner : nullptr) {
      resume();
    }
    Stretch(const Stretch&) = delete;
    Stretch& operator=(const Stretch&) = delete;
    ~Stretch() { pause(); }

    template <class Work>
    void leave_out(Work work) {
      pause();
      work();
      resume();
    }

   private:
    void resume() {
      if (owner_ != nullptr) owner_->start();
    }
    void pause() {
      if (owner_ != nullptr) owner_->stop();
    }

    SampledCpu* owner_;  // Null unless this one is timed.
  };

  SampledCpu();

  Duration total() const { return total_; }

 private:
  void start();
  void stop();

  Dice dice_{0};
  Duration clock_cost_ = Duration::max();  // What an empty stretch would show.
  Duration started_{};
  std::atomic<Duration> total_{};
};

}  // namespace freezeframe::bench
