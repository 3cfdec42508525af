// P10. A gateway's thread shares locks with ordinary threads, those of the heaps among them. On a
// full machine one of those can starve while it holds a lock, and the gateway would seem silent.
// Nothing tells which it is. So while the gateway sleeps in the middle of a turn, each thread of
// the process that wants a core borrows the live priority for a moment.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <future>
#include <thread>

namespace freezeframe::runtime {

// Make it and call it on the thread to be watched.
class LockWatch {
 public:
  // Off in a program that links the library: a thread of its own that called `exec` during a loan
  // would keep the priority for good (journal/bugs/a-gateway-waited-for-a-starved-threads-lock.md).
  // Turn it on, before any gateway opens, where every thread is known.
  static inline std::atomic<bool> allowed = false;

  LockWatch();
  LockWatch(const LockWatch&) = delete;
  LockWatch& operator=(const LockWatch&) = delete;
  ~LockWatch();

  void begin_turn() { turn_.store(++turns_, std::memory_order_relaxed); }
  void end_turn() { turn_.store(no_turn, std::memory_order_relaxed); }

 private:
  static constexpr std::uint64_t no_turn = 0;

  void watch(const std::future<void>& ended) const;
  bool is_asleep_in(std::uint64_t turn) const;

  pid_t watched_;
  std::uint64_t turns_ = 0;
  std::atomic<std::uint64_t> turn_ = no_turn;
  std::promise<void> ended_;
  std::jthread thread_;  // At the limit on tasks there is none, and nothing is lent.
};

}  // namespace freezeframe::runtime
