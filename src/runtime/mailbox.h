// Carries tasks from any thread to a loop's, with a system call only if that one is asleep.
#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "runtime/descriptor.h"

namespace freezeframe::runtime {

class Mailbox {
 public:
  // The loop watches this, edge-triggered, so it need not read it.
  const Descriptor& bell() const { return bell_; }

  void post(std::function<void()> task) {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
    }
    wake();
  }

  void wake() {
    if (state_.exchange(State::wanted) == State::asleep) eventfd_write(bell_.get(), 1);
  }

  // ---- On the loop's thread ----

  // Before `fall_asleep`, for a wait that would take an earlier ring for a new one.
  void silence_bell() {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
  }

  // False if a turn is wanted, so that the loop must not block.
  bool fall_asleep() {
    State expected = State::awake;
    return state_.compare_exchange_strong(expected, State::asleep);
  }

  void wake_up() {
    State expected = State::asleep;
    state_.compare_exchange_strong(expected, State::awake);
  }

  void run_tasks() {
    if (state_.exchange(State::awake) != State::wanted) return;
    {
      const std::lock_guard lock(mutex_);
      running_.swap(tasks_);
    }
    for (const auto& task : running_) task();
    running_.clear();
  }

 private:
  enum class State { awake, asleep, wanted };

  Descriptor bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::atomic<State> state_ = State::awake;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
  std::vector<std::function<void()>> running_;
};

}  // namespace freezeframe::runtime
