// P10. A caller that is pushed back keeps its records where the gateway cannot see them, and hands
// them on once there is room. So its source does not count as read until it has had time for that.
// P12. Nothing else in a full queue holds the seal but the records that may be on time.
#pragma once

#include <algorithm>
#include <optional>

#include "freezeframe/offer.h"
#include "gateway/seal_holds.h"

namespace freezeframe::gateway {

// A source into which other threads put records, and which may make them wait for room.
class CallersQueue : public Source {
 public:
  // Whether a caller has found no room since the queue was last empty.
  virtual bool has_blocked_a_caller() const = 0;

  // The longest that a record has waited, in the queue or in a call that is blocked. It may leave
  // out those that were timed over `age_max` before they came.
  virtual Duration longest_wait(Instant now, Duration age_max) const = 0;
};

class PushBack {
 public:
  explicit PushBack(const CallersQueue& queue) : queue_(&queue) {}
  const CallersQueue& queue() const { return *queue_; }

  // Storage that was slow is to blame for a full buffer until that has had room to spare again.
  void on_turn(bool storage_is_slow, bool has_room_to_spare) {
    blames_storage_ = storage_is_slow || (blames_storage_ && (!has_room_to_spare || is_active()));
  }

  // The queue is not emptied, for want of room. All that had reached it by `drained` was offered.
  void on_full(Instant drained, Uptime now);

  // Call these for each poll: the first with each span that it offers, and then the second.
  void on_offers(std::span<const Offer> offers, Instant clock, Duration lateness);
  void on_polled(bool behind, Duration lateness, Uptime now);

  bool is_active() const { return pushed_ || drained_ != end_of_time; }

  // The source counts as read up to this at most. A deadline counts only once it has been polled.
  SealHold hold(Uptime now) const {
    return {HoldReason::pushed_back, std::min(drained_, pushed_ ? pushed_at_ : end_of_time),
            pushed_ || now >= until_ ? never : until_};
  }

 private:
  // A later push than the one that the hold is for.
  struct Again {
    Instant pushed_at = beginning_of_time;
    Duration free_for{};  // The caller has had room for this long, and handed on nothing older.
  };

  void follow_later_push(Duration wait, Uptime now);

  const CallersQueue* queue_;
  bool blames_storage_ = false;
  bool pushed_ = false;  // It has not been emptied since there was no room.
  Instant pushed_at_ = end_of_time;
  Uptime pushed_since_ = never;
  bool offered_ = false;
  bool offered_kept_ = false;
  std::optional<Again> again_;
  Uptime polled_at_ = long_ago;
  Instant drained_ = end_of_time;
  Uptime until_ = long_ago;
  Uptime until_max_ = long_ago;
};

}  // namespace freezeframe::gateway
