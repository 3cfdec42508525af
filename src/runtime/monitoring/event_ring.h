// The latest timed events of one loop, in a file that other programs may read at any time. It is
// kept only if $FREEZEFRAME_TRACE names a folder. benchmarks/slow_answers.py lays the rings side by
// side.
#pragma once

#include <string_view>

#include "base/host.h"

namespace freezeframe::runtime {

class EventRing {
 public:
  enum class Step : std::uint8_t { woke, received, sent, flushed };

  struct Event {
    Instant time;
    Instant instant;       // What the message is about; or when the loop was due to wake.
    std::uint64_t id = 0;  // Of a read or a batch.
    std::uint32_t peer = 0;
    std::uint16_t group = 0;
    Step step = Step::woke;
    char kind = ' ';  // Of the message.
  };

  // Over a minute of a node at full load.
  static constexpr std::size_t capacity = 1 << 18;

  // Null if there is to be none. `name` begins the file's.
  static Result<std::unique_ptr<EventRing>> open(std::string_view name);
  ~EventRing();

  void add(const Event& event) { events_[count_++ % capacity] = event; }
  void add(Step step, Instant time, Peer peer, const Message& message);

 private:
  explicit EventRing(Event* events) : events_(events) {}

  Event* events_;
  std::size_t count_ = 0;
};

}  // namespace freezeframe::runtime
