// When each of a stream's batches first leaves its writer.
//
// A small window of unacked bytes is always open. Beyond it, batches go a little faster than their
// records came. So what is on its way follows the round trip, and a slow link or disk adds only its
// own delay. A backlog goes as fast as it is acked, and fills no queue.
#pragma once

#include <deque>

#include "base/host.h"

namespace freezeframe {

class SendWindow {
 public:
  // A tenth of a second of a group at full load.
  static constexpr std::size_t usual_bytes = 1 << 20;

  explicit SendWindow(std::size_t open_bytes);

  // Batches are numbered from 1, in this order. `came` is when its last record did.
  void add(std::size_t bytes, Uptime came);
  void on_acked(std::uint64_t count);
  void on_loss();

  // When the next may go. A deaf writer's batches may be delivered all the same, so nothing but
  // their pace holds them.
  Uptime next_at(bool deaf) const;
  void release(Uptime now);

  std::uint64_t released() const { return released_; }
  std::uint64_t released_bytes() const { return released_bytes_; }
  std::uint64_t waiting_bytes() const { return added_bytes_ - released_bytes_; }

 private:
  struct Unacked {
    std::size_t bytes = 0;
    Duration after{};  // The one before it.
  };

  std::uint64_t on_their_way() const { return released_bytes_ - acked_bytes_; }

  std::size_t open_bytes_;
  std::size_t ceiling_bytes_;
  std::deque<Unacked> unacked_;
  std::uint64_t acked_ = 0;
  std::uint64_t released_ = 0;
  std::uint64_t acked_bytes_ = 0;
  std::uint64_t released_bytes_ = 0;
  std::uint64_t added_bytes_ = 0;
  Uptime came_ = long_ago;
  Uptime released_at_ = long_ago;
};

}  // namespace freezeframe
