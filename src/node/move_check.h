// An earlier release could keep a move in its base although the batch was never delivered, and
// nothing there tells it from a real one. But every replica has each real one, so a peer can tell.
#pragma once

#include "node/service.h"
#include "wire/key_messages.h"

namespace freezeframe {

class MoveCheck {
 public:
  explicit MoveCheck(const ServiceContext& context) : context_(context) {}

  void on_frontier(NodeId from, const Frontier& answer);
  // It rides on the replica's turns, and never needs one of its own.
  void on_turn(Now now);

 private:
  ServiceContext context_;
  Nodes heard_;  // In this round.
  Uptime ask_at_ = long_ago;
  Uptime next_round_ = long_ago;
};

}  // namespace freezeframe
