// How far a group is final. No writer, present or to come, can save a record at or beneath that,
// which a seal of this gateway's own does not show: a successor's floor may be lower.
#pragma once

#include "gateway/group_state.h"

namespace freezeframe::gateway {

class FrontierWatch {
 public:
  explicit FrontierWatch(GroupState& group) : context_(group.context), group_(group) {}

  // No further than a move that is yet to be followed, since it says nothing of a sensor's records
  // past its move.
  Instant frontier() const { return frontier_; }
  Instant slot_sealed() const { return slot_sealed_; }
  bool is_fresh() const { return context_.now.steady < heard_at_ + period + usual_step(); }

  // Call it in each turn in which the frontier is wanted; `urgently` if a seal waits for it.
  Uptime ask(bool urgently);
  void on_frontier(const Frontier& answer);

  // Asks every replica for its clock. Call it in each turn. Once the gateway's own is confirmed it
  // asks seldom, since only these answers show a wall clock that has stepped back (C5).
  Uptime ask_for_clocks();

  // A sensor has come, whose moves are known only up to here.
  void doubt_after(Instant instant) { frontier_ = std::min(frontier_, instant); }

 private:
  static constexpr Duration period = 10ms;

  // A standby holds this much more than it must, which costs less than waking the replicas.
  Duration usual_step() const { return group_.stream.standing_by() ? 2 * period : period; }

  Context& context_;
  GroupState& group_;
  Instant frontier_ = beginning_of_time;
  Instant slot_sealed_ = beginning_of_time;
  Uptime asked_at_ = long_ago;
  Uptime heard_at_ = long_ago;
  Uptime clocks_asked_at_ = long_ago;
  std::size_t asks_ = 0;
};

}  // namespace freezeframe::gateway
