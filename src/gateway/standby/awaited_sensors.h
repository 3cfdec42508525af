// A pair gives a sensor up only if both gateways have. So the standby tells the writer, through a
// replica, which sensors it still awaits. The writer answers likewise, so that a takeover does not
// undo what they have agreed.
//
// P10. Silence is no such word, however long it lasts: the other may only be cut off.
#pragma once

#include "gateway/group_state.h"

namespace freezeframe::gateway {

class AwaitedSensors {
 public:
  explicit AwaitedSensors(GroupState& group) : context_(group.context), group_(group) {}

  // As the standby. Call it often.
  void tell_writer();

  // False if it is not the other's word.
  bool on_message(NodeId from, const KeyMessage& message);

 private:
  std::vector<AskWriter::SensorRun> own() const;

  Context& context_;
  GroupState& group_;
  Uptime told_at_ = long_ago;
  std::size_t times_told_ = 0;
};

}  // namespace freezeframe::gateway
