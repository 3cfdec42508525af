// How fast a frontier has lately moved, in seconds a second. Above 1 it gains on the clock.
#pragma once

#include <array>
#include <optional>

#include "group/timing.h"

namespace freezeframe {

class FrontierSpeed {
 public:
  void on_turn(Instant frontier, Uptime now) {
    if (frontier == beginning_of_time || frontier < marks_[1].frontier) marks_ = {};
    if (frontier > beginning_of_time && now >= marks_[1].at + mark_every)
      marks_ = {marks_[1], {frontier, now}};
  }

  // Since the last mark but one. Nothing until there are two.
  std::optional<double> at(Instant frontier, Uptime now) const {
    if (marks_[0].at == long_ago || frontier < marks_[0].frontier) return std::nullopt;
    return (frontier - marks_[0].frontier) / std::chrono::duration<double>(now - marks_[0].at);
  }

 private:
  // Ten of an idle group's steps, so that those hardly show in its speed.
  static constexpr Duration mark_every = 10 * protocol::timing::idle_clock_step;

  struct Mark {
    Instant frontier = beginning_of_time;
    Uptime at = long_ago;
  };

  std::array<Mark, 2> marks_{};
};

}  // namespace freezeframe
