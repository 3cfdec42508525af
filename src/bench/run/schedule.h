// Things for the main thread of the coordinator, or of a host, to do, each at its time.
#pragma once

#include <atomic>
#include <csignal>
#include <map>

#include "bench/load/scenario.h"
#include "bench/load/true_clock.h"

namespace freezeframe::bench {

// Keeps SIGINT, SIGTERM and SIGHUP for `sleep`, so that a run that is interrupted still cleans up.
// Make it before starting any thread.
class Interruptions {
 public:
  Interruptions();
  ~Interruptions();

  // Fails if one of those signals comes, or has come.
  Result<> sleep(Duration span) const;

  // Waits as long for one, and gives its number or zero.
  int next(Duration span) const;

  // Any thread may ask.
  bool have_come() const;

  // Whether `condition` came true within `patience`.
  Result<bool> wait_for(Duration patience, const std::function<Result<bool>()>& condition) const;

 private:
  sigset_t signals_{};
  sigset_t former_{};
  mutable std::atomic<bool> taken_ = false;
};

class Schedule {
 public:
  using Item = std::function<Result<>()>;

  Schedule(const Interruptions& interruptions, Instant origin, TrueClock clock = {})
      : interruptions_(interruptions), origin_(origin), clock_(std::move(clock)) {}

  Elapsed now() const;
  void at(Elapsed time, Item item) { items_.emplace(time, std::move(item)); }
  void every(Duration period, const Item& item);

  // Stops at the first item that fails.
  Result<> run_until(Elapsed end);

 private:
  const Interruptions& interruptions_;
  Instant origin_;
  TrueClock clock_;
  std::multimap<Elapsed, Item> items_;
};

}  // namespace freezeframe::bench
