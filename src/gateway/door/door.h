// Sorts each record, in constant time and with no message. What could be newly saved is let in to
// the live lane. The rest can only be rejected, or given an old verdict again, so no seal need wait
// for it.
#pragma once

#include "gateway/group_state.h"

namespace freezeframe::gateway {

class Door {
 public:
  explicit Door(GroupState& group) : context_(group.context), group_(group) {}

  // The base time of a record that is not usual, whose flags it sets right.
  Instant observe_unusual(std::uint32_t index, Offer& offer);

  // False if the record is for the live lane. Otherwise it has been dealt with.
  bool turn_away(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival);

  // Whether a key has lately come twice, so that acked drafts are worth keeping.
  bool sees_repeats() const;

 private:
  bool has_room() const;
  bool may_follow_a_first_attempt(Instant base, const Arrival& arrival) const;
  bool reject_at_once(std::uint32_t index, const Offer& offer, Instant base,
                      const Arrival& arrival);
  bool repeat_at_once(std::uint32_t index, const Offer& offer, Instant base,
                      const Arrival& arrival);

  Context& context_;
  GroupState& group_;
  Uptime repeated_at_ = long_ago;
};

}  // namespace freezeframe::gateway
