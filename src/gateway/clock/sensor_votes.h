// Whether the trusted sensors, taken together, show a later time than the nodes do. One device that
// is early must not keep a fast gateway's clock, or its early frames would be saved.
#pragma once

#include <array>

#include "base/host.h"

namespace freezeframe::gateway {

// Each time is given as an offset from the monotonic clock.
class SensorVotes {
 public:
  void hear(SensorId sensor, Duration offset, Uptime now);

  // The first has just spoken, and the others may be about to.
  bool are_coming_in(Uptime now) const;

  // Whether most have been steadily past `offset`, or one has just stepped there with the wall
  // clock, as when they have the same time service.
  bool are_past(Duration offset, Uptime wall_stepped_at, Uptime now) const;

 private:
  struct Voter {
    SensorId sensor{};
    Uptime heard_at = long_ago;
    Duration last{};
    Duration greatest{};  // Lately, since a delay can only lower it.
    Uptime greatest_at;
    Duration before_step{};
    Uptime stepped_at = long_ago;
  };

  // A sample. Each place is kept by the first sensor that takes it, until that falls silent.
  std::array<Voter, 61> voters_;
  Uptime first_at_ = never;
};

}  // namespace freezeframe::gateway
