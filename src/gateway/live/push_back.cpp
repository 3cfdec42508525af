#include "gateway/live/push_back.h"

#include <algorithm>
#include <utility>

namespace freezeframe::gateway {
namespace {

// Beyond `lateness`, for the caller's thread to wake and come to the next record that it has kept.
constexpr Duration caller_wakes_within = 100ms;

}  // namespace

void PushBack::on_full(Instant drained, Uptime now) {
  if (!blames_storage_ || !queue_->has_blocked_a_caller() || std::exchange(pushed_, true)) return;
  pushed_at_ = drained;
  pushed_since_ = now;
  offered_ = false;
}

void PushBack::on_offers(std::span<const Offer> offers, Instant clock, Duration lateness) {
  offered_ = true;
  const auto any_was_due_by = [&](Instant due) {
    return std::ranges::any_of(offers, [&](const Offer& offer) {
      const Instant time{offer.time.time_since_epoch()};
      return (offer.flags & flag::untimed) == 0 && time > drained_ - lateness &&
             time <= due - lateness;
    });
  };
  offered_kept_ = offered_kept_ || any_was_due_by(clock);
  if (again_ && any_was_due_by(again_->pushed_at)) again_->free_for = {};
}

// A buffer that is full of effects pushes its caller back again and again, and those effects may be
// waiting for the hold to move on.
void PushBack::follow_later_push(Duration wait, Uptime now) {
  const Uptime free_from = std::exchange(polled_at_, now);
  if (again_) again_->free_for += (pushed_ ? pushed_since_ : now) - free_from;
  if (again_ && again_->free_for >= wait) {
    drained_ = std::max(drained_, again_->pushed_at);
    again_.reset();
  }
  if (!again_ && pushed_ && drained_ < pushed_at_) again_ = Again{pushed_at_};
}

// The hold goes on while kept records come, but no longer than the caller was pushed back: one
// whose records are always overdue would otherwise stop the frontier for good.
void PushBack::on_polled(bool behind, Duration lateness, Uptime now) {
  const bool offered_kept = std::exchange(offered_kept_, false);
  if (pushed_ && behind) return;
  const Duration wait = lateness + caller_wakes_within;
  follow_later_push(wait, now);
  // With nothing waiting in the source, its caller was not held up.
  if (std::exchange(pushed_, false) && offered_) {
    drained_ = std::min(drained_, pushed_at_);
    until_ = now + wait;
    until_max_ = std::max(until_, until_max_) + (now - pushed_since_);
  } else if (offered_kept) {
    until_ = std::min(now + wait, until_max_);
  }
  if (now < until_) return;
  drained_ = end_of_time;
  again_.reset();
}

}  // namespace freezeframe::gateway
