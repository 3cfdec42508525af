// The writer of a pair gives a sensor up only if its standby has too, or is not there. So the
// standby tells it, through a replica, which sensors it still awaits.
#pragma once

#include "gateway/group_state.h"

namespace freezeframe::gateway {

class AwaitedSensors {
 public:
  explicit AwaitedSensors(GroupState& group) : context_(group.context), group_(group) {}

  // As the standby. Call it often.
  void tell_writer();

  // As the writer. A new stream awaits every sensor, until the standby has had time to speak.
  void on_opened();
  void on_told(std::vector<AskWriter::SensorRun> awaited);
  void on_acked();

 private:
  Context& context_;
  GroupState& group_;
  Uptime told_at_ = long_ago;
  std::size_t times_told_ = 0;
  Uptime acked_at_ = long_ago;
  Duration unheard_for_{};
};

}  // namespace freezeframe::gateway
