#include "stream/send_window.h"

#include <algorithm>

#include "base/check.h"
#include "stream/timing.h"

namespace freezeframe {
namespace {

// So that the window bounds the number of small batches too.
constexpr std::size_t batch_overhead_bytes = 512;

// The ceiling, in open windows: three seconds of a group at full load. A loss with more than the
// lesser on its way shows a group that does not keep up, since a connection queues twice as much.
constexpr std::size_t ceiling_max = 32;
constexpr std::size_t ceiling_min = 8;
constexpr std::size_t acked_per_byte_regained = 8;

}  // namespace

SendWindow::SendWindow(std::size_t open_bytes)
    : open_bytes_(open_bytes), ceiling_bytes_(ceiling_max * open_bytes) {}

void SendWindow::add(std::size_t bytes, Uptime came) {
  const Duration apart = std::clamp<Duration>(came - came_, 0ns, timing::paced_apart_max);
  came_ = std::max(came_, came);
  added_bytes_ += unacked_.emplace_back(Unacked{bytes + batch_overhead_bytes, apart * 2 / 3}).bytes;
}

void SendWindow::on_acked(std::uint64_t count) {
  CHECK(count <= released_, "a batch is acked before it is released");
  for (; acked_ < count; ++acked_, unacked_.pop_front()) {
    acked_bytes_ += unacked_.front().bytes;
    ceiling_bytes_ = std::min(ceiling_bytes_ + unacked_.front().bytes / acked_per_byte_regained,
                              ceiling_max * open_bytes_);
  }
}

void SendWindow::on_loss() {
  if (on_their_way() > ceiling_min * open_bytes_) ceiling_bytes_ = ceiling_min * open_bytes_;
}

Uptime SendWindow::next_at(bool deaf) const {
  if (released_bytes_ == added_bytes_) return never;
  if (on_their_way() < open_bytes_) return long_ago;
  if (on_their_way() >= ceiling_bytes_ && !deaf) return never;
  return released_at_ + unacked_[released_ - acked_].after;
}

void SendWindow::release(Uptime now) {
  released_bytes_ += unacked_.at(released_++ - acked_).bytes;
  released_at_ = now;
}

}  // namespace freezeframe
