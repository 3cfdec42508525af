// P10. A caller that is pushed back keeps its records where the gateway cannot see them, and hands
// them on once there is room. So its source does not count as read until it has had time for that.
#pragma once

#include "base/host.h"
#include "freezeframe/offer.h"

namespace freezeframe::gateway {

class PushBack {
 public:
  // The source is not polled, for want of room. All that had reached it by `drained` was offered.
  void on_full(Instant drained, Uptime now);

  // Call these for each poll: the first with each span that it offers, and then the second.
  void on_offers(std::span<const Offer> offers, Instant clock, Duration lateness);
  void on_polled(bool behind, Duration lateness, Uptime now);

  bool is_active() const { return pushed_ || drained_ != end_of_time; }

  // The source counts as read up to this at most.
  Instant drained() const { return drained_; }

 private:
  bool pushed_ = false;  // It has not been emptied since there was no room.
  Instant pushed_at_ = end_of_time;
  Uptime pushed_since_ = never;
  bool offered_ = false;
  bool offered_kept_ = false;
  Instant drained_ = end_of_time;
  Uptime until_ = long_ago;
  Uptime until_max_ = long_ago;
};

}  // namespace freezeframe::gateway
