// Lets one of a group's many gateways seal up to its sensors' next report, and say nothing until
// then. It then costs one batch for each report, however many pictures are read.
// docs/time.md has the rules.
#pragma once

#include "gateway/group_state.h"

namespace freezeframe::gateway {

class SealAhead {
 public:
  // The seal stops this far short of the next report.
  static constexpr Duration margin = 200us;

  // No seal is further ahead of its gateway's clock.
  static constexpr Duration lead_max = 50ms;

  struct Plan {
    Instant seal;
    Uptime quiet_until;  // Unless the next report comes first.
  };

  explicit SealAhead(GroupState& group) : context_(group.context), group_(group) {}

  void on_config(const Config& config, StreamId own);

  // Call it in each turn. It gives a plan once every sensor has made the report that was due.
  std::optional<Plan> plan() { return allowed_ ? look_at_sensors() : std::nullopt; }

 private:
  // What has been seen of one sensor's times.
  struct Rhythm {
    void hear(Instant base, Duration period);

    Instant last = beginning_of_time;
    std::uint32_t even_steps = 0;
    std::uint32_t steps_needed = 32;
  };

  std::optional<Plan> look_at_sensors();
  std::optional<Duration> period_of(std::uint32_t index) const;
  Duration lead_allowed() const;

  Context& context_;
  GroupState& group_;
  bool allowed_ = false;
  std::vector<Rhythm> rhythms_;  // By index.
};

}  // namespace freezeframe::gateway
