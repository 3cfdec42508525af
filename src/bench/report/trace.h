// Where the lag goes. Each process notes when its seal passes each instant, in shared memory, and
// the coordinator lays those notes beside the answers.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <optional>

#include "base/host.h"

namespace freezeframe::bench {

// The last few seconds of one process. It has one writer, and readers take no lock.
class Trace {
 public:
  struct Mark {
    Instant seal;      // All up to here has been sent, by a gateway; or is held, by a replica.
    Instant received;  // When a replica took up the batch that did it.
    Instant done;
  };

  void add(const Mark& mark);
  std::optional<Mark> first_to_pass(Instant instant) const;

 private:
  static constexpr std::uint64_t capacity = 2048;

  std::atomic<std::uint64_t> count_;
  std::array<Mark, capacity> marks_;
};

// Writes a process's trace from the messages that pass.
class Tracer {
 public:
  explicit Tracer(Trace& trace) : trace_(trace) {}

  void on_received(const Message& message);
  void on_sent(const Message& message);

 private:
  void mark(Instant seal);

  Trace& trace_;
  Instant marked_ = beginning_of_time;
  std::map<GroupId, Instant> sent_;                   // A gateway's latest seal for each group.
  std::deque<std::pair<Instant, Instant>> received_;  // A replica's latest seals, and when.
};

}  // namespace freezeframe::bench
