// A duration that halves again and again as time passes.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/host.h"

namespace freezeframe {

inline Duration faded(Duration value, Duration age, Duration halves_every) {
  const double halvings = std::chrono::duration<double>(age) / halves_every;
  return std::chrono::duration_cast<Duration>(value * std::exp2(-std::min(halvings, 64.0)));
}

// Each call gives the time by one steady clock, as a span from any origin before it.
class Fading {
 public:
  explicit Fading(Duration halves_every) : halves_every_(halves_every) {}

  Duration at(Duration now) const {
    return value_ == 0ns ? 0ns : faded(value_, now - since_, halves_every_);
  }

  void raise_to(Duration least, Duration now) { set(std::max(at(now), least), now); }
  void add(Duration more, Duration now) { set(at(now) + more, now); }

 private:
  void set(Duration value, Duration now) {
    value_ = value;
    since_ = now;
  }

  Duration halves_every_;
  Duration value_{};
  Duration since_{};
};

}  // namespace freezeframe
