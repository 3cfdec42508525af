// What a scenario's events do to one sensor: its pace, its clock and its path, as time goes by.
#pragma once

#include <span>

#include "bench/load/scenario.h"

namespace freezeframe::bench {

class Script {
 public:
  // `occurrences` are those that aim at the sensor.
  Script(const Scenario& scenario, std::span<const Occurrence> occurrences);

  // When the sensor does what, with no burst, it would have done at `unhurried`.
  Elapsed hurry(Elapsed unhurried) const;

  // On top of the sensor's own offset and drift.
  Duration clock_error(Elapsed time) const;
  bool unlocked(Elapsed time) const { return phase_at(time).unlocked; }

  // When a record that would arrive at `time` does arrive.
  Elapsed release(Elapsed time) const { return std::max(time, phase_at(time).held_until); }

  // Whatever would have arrived before this has arrived by `time`, and some of the rest is held.
  Elapsed held_since(Elapsed time) const;

  // The span in which it sends nothing. It is empty if it sends at that time.
  struct Silence {
    Elapsed from = forever;
    Elapsed until{};
  };
  Silence silence_at(Elapsed time) const { return phase_at(time).silence; }
  bool is_silent(Elapsed time) const { return silence_at(time).from <= time; }
  bool has_silence() const { return has_silence_; }

  bool clock_steps_back() const { return clock_steps_back_; }

 private:
  // Lasts until the next one starts.
  struct Phase {
    Elapsed start{};
    Elapsed unhurried_start{};
    double pace = 1;
    Duration clock_error{};
    double drift = 0;
    bool unlocked = false;
    Elapsed held_until{};
    Silence silence;

    void add(const Event& event, const Occurrence& occurrence);
    Duration clock_error_at(Elapsed time) const;
  };

  const Phase& phase_at(Elapsed time) const;
  void follow_with(Phase next);

  std::vector<Phase> phases_{1};
  bool clock_steps_back_ = false;
  bool has_silence_ = false;
};

}  // namespace freezeframe::bench
