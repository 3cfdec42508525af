// A script's callers time their records by its wall clock. If that was slewed while the script was
// idle, it seems to have stepped; and nodes that were down meanwhile keep their former time for a
// while. So before such a record is called `future`, the nodes are asked for their wall clocks.
#pragma once

#include <map>

#include "gateway/clock/own_clock.h"
#include "gateway/records/held.h"
#include "wire/key_messages.h"

namespace freezeframe::gateway {

struct Context;

class WallCheck {
 public:
  WallCheck(Context& context, OwnClock& clock) : context_(context), clock_(clock) {}

  // The record is ahead of the gateway's clock.
  void on_early(const Held& record);

  // Whether such records must wait. If so, call `ask` for each group in each turn.
  bool is_open();
  void ask(GroupId group);

  void on_reading(GroupId group, NodeId node, const Frontier::Reading& reading);

 private:
  struct Answer {
    Uptime first_at;  // The node was running then, so it answers later questions promptly.
    std::optional<bool> agrees;
  };

  struct Poll {
    Uptime asked_at = long_ago;
    std::map<NodeId, Answer> answers;
  };

  void refuse();

  Context& context_;
  OwnClock& clock_;
  std::optional<std::map<GroupId, Poll>> polls_;  // While it is open.
  Uptime refused_at_ = long_ago;
  Duration refused_lead_{};
};

}  // namespace freezeframe::gateway
