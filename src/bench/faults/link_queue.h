// One direction of a process's link, which can be made slow or narrow.
#pragma once

#include <deque>

#include "wire/message.h"

namespace freezeframe::bench {

class LinkQueue {
 public:
  struct Queued {
    Peer peer{};
    Message message;
  };

  // Counts a message towards the link's normal traffic.
  void count(const Message& message, Uptime now);

  // It is dropped if the queue is full.
  void push(Peer peer, Message message, Uptime due);

  bool empty() const { return queue_.empty(); }
  Uptime next_at() const { return empty() ? never : std::max(queue_.front().due, free_at_); }

  // In bytes a second.
  double normal_traffic() const;

  // The next then waits for as long as this one takes at that rate. Zero is unlimited.
  Queued pop(double bytes_per_second);

 private:
  struct Entry {
    Queued queued;
    Uptime due;
    std::size_t bytes = 0;
  };

  std::deque<Entry> queue_;
  std::size_t queued_bytes_ = 0;
  Uptime free_at_ = long_ago;

  std::deque<std::size_t> samples_;  // The bytes of each of the last periods. The last is open.
  Uptime sample_ends_ = long_ago;
  std::size_t normal_sample_ = 0;
};

}  // namespace freezeframe::bench
