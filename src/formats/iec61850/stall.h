// Samples that their path has held up for over half a second are nearest to another second than
// their own. But their unit counts on without a break, and they then come in a
// rush.
#pragma once

#include <cstdint>
#include <optional>

#include "formats/iec61850/stream.h"

namespace freezeframe::formats::iec61850 {

class Stall {
 public:
  bool is_lagging() const { return lag_ && !suspected_; }

  // The count goes on after a silence, or breaks in a rush. So the next samples may be old ones, or
  // the present ones after a loss.
  void suspect(Arrival arrival) { suspected_ = {arrival.at}; }

  // Takes each sample that comes meanwhile, and how far it is past the last, until their pace has
  // shown which.
  bool is_suspected() const { return suspected_.has_value(); }
  void watch(Arrival arrival, Duration step);

  // Gives a sample's time, from the one that is nearest to its arrival.
  SensorTime place(SensorTime nearest, Arrival arrival, Duration period) {
    const bool leaps = last_time_ && nearest > *last_time_ + std::chrono::milliseconds(500);
    if (!leaps && lag_ && arrival.at > lag_->fell_at) lag_.reset();
    last_time_ = leaps ? place_after_leap(nearest, *last_time_, arrival, period) : nearest;
    last_arrival_ = arrival;
    return *last_time_;
  }

 private:
  struct Suspected {
    Instant since;
    Instant heard_at = since;
    Duration sampled{};
  };

  struct Lag {
    Duration least = Duration::max();
    Instant fell_at;
  };

  SensorTime place_after_leap(SensorTime nearest, SensorTime last, Arrival arrival,
                              Duration period);

  std::optional<Suspected> suspected_;
  std::optional<Lag> lag_;  // While the stream catches up.
  std::optional<SensorTime> last_time_;
  Arrival last_arrival_;
};

}  // namespace freezeframe::formats::iec61850
