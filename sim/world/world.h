// True time, the queue of things that are about to happen, and the trace of those that have.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/host.h"
#include "world/random.h"

namespace freezeframe::sim {

using Action = std::function<void()>;

// 2030-01-01. Every run starts here.
constexpr Instant start_of_run{std::chrono::seconds(1'893'456'000)};

// Milliseconds into the run, for people.
std::string show(Instant instant);

// Ends the process, as a failed CHECK in the product does.
[[noreturn]] void stop_with(const std::string& failure);

#define REQUIRE(condition, ...) \
  ((condition) ? void() : ::freezeframe::sim::stop_with(fmt::format(__VA_ARGS__)))

class World {
 public:
  enum class Verbosity { quiet, faults, messages };

  World(std::uint64_t seed, Verbosity verbosity) : random_(seed), verbosity_(verbosity) {}

  Instant now() const { return now_; }
  Random& random() { return random_; }

  void after(Duration delay, Action action);
  void run_for(Duration span);

  // False if `done` has not come true within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit);

  // Two runs are the same run if their fingerprints are equal.
  void absorb(ByteSpan bytes);
  std::uint64_t fingerprint() const { return fingerprint_; }
  std::uint64_t events() const { return events_; }

  bool traces_messages() const { return verbosity_ == Verbosity::messages; }

  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) const {
    if (verbosity_ != Verbosity::quiet) print(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Event {
    Instant due;
    std::uint64_t serial = 0;
    Action action;
    bool operator>(const Event& other) const {
      return std::tie(due, serial) > std::tie(other.due, other.serial);
    }
  };

  void print(const std::string& line) const;

  Random random_;
  Verbosity verbosity_;
  Instant now_ = start_of_run;
  std::vector<Event> queue_;  // A heap.
  std::uint64_t scheduled_ = 0;
  std::uint64_t events_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace freezeframe::sim
