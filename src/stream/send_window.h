// When each of a stream's batches first leaves its writer.
//
// The window is what was acked in two round trips and a short while more. So a backlog goes as fast
// as the link, the disks and the cores allow, and polls and questions wait behind only a short
// queue. Beyond the window, batches go a little faster than their records came, so a link or a disk
// that turns slow adds only its own delay. See journal/a-link-of-finite-width.md.
#pragma once

#include <deque>

#include "base/host.h"

namespace freezeframe {

class SendWindow {
 public:
  // A tenth of a second of a group at full load.
  static constexpr std::size_t usual_bytes = 1 << 20;

  // P12. Late records have no pace to keep. Their stream rests whenever it meets a long queue, so
  // that the live streams, which share its link, get what they need.
  enum class Traffic : std::uint8_t { live, late };

  // The window is never more than `queue_bytes_max` beyond what its round trips need.
  explicit SendWindow(std::size_t queue_bytes_max, Traffic traffic = Traffic::live);

  // Batches are numbered from 1, in this order. `came` is when its last record did.
  void add(std::size_t bytes, Uptime came);
  void on_acked(std::uint64_t count, Uptime now);
  void on_loss();

  // When the next may go. A deaf writer's batches may be delivered all the same, so nothing but
  // their pace holds them.
  Uptime next_at(bool deaf) const;
  void release(Uptime now);

  // Whether the batches after `held`, up to `sent`, leave room for one more. Neither is acked.
  bool has_room(std::uint64_t held, std::uint64_t sent) const;

  std::size_t bytes() const { return window_bytes_; }
  std::uint64_t released() const { return released_; }
  std::uint64_t waiting_bytes() const { return added_bytes_ - bytes_through(released_); }

 private:
  // A queue and a long way look alike, so the round trip is measured with nothing else on its way.
  enum class Phase {
    steady,    // `round_trip_` is the least since it was last measured.
    draining,  // The stream is far behind. Nothing is released until all that was has been acked.
    timing,    // The next ack gives the round trip.
  };

  struct Unacked {
    std::uint64_t bytes_through = 0;  // Of this batch and all before it.
    Uptime came;
    Duration after{};  // The batch before it, at the pace.
    Uptime released_at;
  };

  std::uint64_t bytes_through(std::uint64_t count) const;
  std::uint64_t on_their_way() const { return bytes_through(released_) - acked_bytes_; }
  void measure(Duration took, Uptime now);
  void resize(std::uint64_t newly_acked_bytes, Uptime now);

  Traffic traffic_;
  std::size_t queue_bytes_max_;
  std::size_t least_bytes_;
  std::size_t window_bytes_;
  std::size_t ceiling_bytes_;  // On what goes at the pace.
  std::deque<Unacked> unacked_;
  std::uint64_t acked_ = 0;
  std::uint64_t released_ = 0;
  std::uint64_t acked_bytes_ = 0;
  std::uint64_t added_bytes_ = 0;
  Uptime came_ = long_ago;
  Uptime paced_to_ = long_ago;
  Uptime rests_until_ = long_ago;

  Phase phase_ = Phase::timing;
  Duration round_trip_{};
  Uptime measured_at_ = long_ago;
  double lately_acked_bytes_ = 0;  // Each ack fades over the span that the window covers.
  Uptime acked_at_ = long_ago;
};

}  // namespace freezeframe
