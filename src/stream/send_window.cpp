#include "stream/send_window.h"

#include <algorithm>

#include "base/check.h"
#include "stream/timing.h"

namespace freezeframe {
namespace {

// So that the window bounds the number of small batches too.
constexpr std::size_t batch_overhead_bytes = 512;

// With no acks to go by, the window is this share of the longest queue.
constexpr std::size_t least_windows_per_queue = 16;
constexpr std::size_t least_late_windows_per_queue = 256;

// Live batches wait in the same queue, so a late stream keeps a much shorter one.
constexpr Duration late_queue_length = timing::queue_length / 5;

// A late stream rests for so many times its wait in a long queue.
constexpr int rests_per_wait = 3;

// The ceiling, in longest queues: three seconds of a group at full load. A loss with more than the
// lesser on its way shows a group that does not keep up, since a connection queues twice as much.
constexpr std::size_t ceiling_max = 32;
constexpr std::size_t ceiling_min = 8;
constexpr std::size_t acked_per_byte_regained = 8;

// Each measurement leaves the link idle for a round trip.
constexpr int round_trips_per_measurement = 16;

}  // namespace

SendWindow::SendWindow(std::size_t queue_bytes_max, Traffic traffic)
    : traffic_(traffic),
      queue_bytes_max_(queue_bytes_max),
      least_bytes_(queue_bytes_max / (traffic == Traffic::live ? least_windows_per_queue
                                                               : least_late_windows_per_queue) +
                   1),
      window_bytes_(least_bytes_),
      ceiling_bytes_(ceiling_max * queue_bytes_max) {}

void SendWindow::add(std::size_t bytes, Uptime came) {
  const Duration apart = std::clamp<Duration>(came - came_, 0ns, timing::paced_apart_max);
  came_ = std::max(came_, came);
  added_bytes_ += bytes + batch_overhead_bytes;
  unacked_.push_back({.bytes_through = added_bytes_, .came = came_, .after = apart * 4 / 5});
}

std::uint64_t SendWindow::bytes_through(std::uint64_t count) const {
  return count <= acked_ ? acked_bytes_ : unacked_[count - acked_ - 1].bytes_through;
}

void SendWindow::on_acked(std::uint64_t count, Uptime now) {
  CHECK(count <= released_, "a batch is acked before it is released");
  if (count <= acked_) return;
  const std::uint64_t bytes = bytes_through(count) - acked_bytes_;
  const Duration took = now - unacked_[count - acked_ - 1].released_at;
  for (; acked_ < count; ++acked_) unacked_.pop_front();
  acked_bytes_ += bytes;
  measure(took, now);
  resize(bytes, now);
  if (const Duration waited = took - round_trip_;
      traffic_ == Traffic::late && waited > late_queue_length) {
    RARE_PATH("writer: a side stream gives way");
    rests_until_ = now + std::min(rests_per_wait * waited, timing::late_rest_max);
  }
}

void SendWindow::measure(Duration took, Uptime now) {
  if (phase_ == Phase::timing) {
    phase_ = Phase::steady;
    round_trip_ = took;
    measured_at_ = now;
  }
  round_trip_ = std::min(round_trip_, took);
  const bool is_far_behind =
      !unacked_.empty() &&
      now > unacked_.front().came + timing::stream_far_behind + 2 * round_trip_;
  const Duration lasts = timing::round_trip_lasts + round_trips_per_measurement * round_trip_;
  if (is_far_behind && now > measured_at_ + lasts) phase_ = Phase::draining;
  if (phase_ == Phase::draining && acked_ == released_) {
    RARE_PATH("writer: the round trip is measured again");
    phase_ = Phase::timing;
  }
}

void SendWindow::resize(std::uint64_t newly_acked_bytes, Uptime now) {
  using Seconds = std::chrono::duration<double>;
  const Seconds travel = 2 * round_trip_;
  const Seconds span =
      travel + (traffic_ == Traffic::late ? late_queue_length / 2 : timing::queue_length);
  lately_acked_bytes_ *= span / (span + (now - std::exchange(acked_at_, now)));
  lately_acked_bytes_ += static_cast<double>(newly_acked_bytes);
  const auto travelling = static_cast<std::size_t>(lately_acked_bytes_ * (travel / span));
  const std::size_t queued =
      static_cast<std::size_t>(lately_acked_bytes_) - travelling + least_bytes_;
  ceiling_bytes_ = std::min(ceiling_bytes_ + newly_acked_bytes / acked_per_byte_regained,
                            ceiling_max * queue_bytes_max_);
  window_bytes_ = std::min(travelling + std::min(queued, queue_bytes_max_), ceiling_bytes_);
}

void SendWindow::on_loss() {
  if (on_their_way() > ceiling_min * queue_bytes_max_)
    ceiling_bytes_ = ceiling_min * queue_bytes_max_;
}

bool SendWindow::has_room(std::uint64_t held, std::uint64_t sent) const {
  return bytes_through(sent) < bytes_through(held) + window_bytes_;
}

Uptime SendWindow::next_at(bool deaf) const {
  if (released_ == acked_ + unacked_.size()) return never;
  if (!deaf && (phase_ == Phase::draining || on_their_way() >= ceiling_bytes_)) return never;
  if (has_room(acked_, released_)) return rests_until_;
  if (traffic_ == Traffic::late) return never;
  return paced_to_ + unacked_[released_ - acked_].after;
}

void SendWindow::release(Uptime now) {
  Unacked& batch = unacked_.at(released_++ - acked_);
  batch.released_at = now;
  paced_to_ = std::clamp(paced_to_ + batch.after, now - timing::pace_slack, now);
}

}  // namespace freezeframe
