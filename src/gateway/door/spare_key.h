// Where keys follow from times, a frame with a false time may take the key of the true one. Two
// gateways cannot agree on which of a tracked clock's times are false, but they do on what a key
// stands for. So a frame that finds another under its key goes on to a spare one.
#pragma once

#include "gateway/records/draft.h"

namespace freezeframe::gateway {

// No device times its frames to the nanosecond, so this is no other frame's number.
inline bool has_last_spare_key(const Offer& frame) {
  return frame.key.seq == static_cast<std::uint64_t>(frame.time.time_since_epoch().count()) + 1;
}

// The span of the times that devices have lately given too soon, and so give again.
class FalseTimes {
 public:
  void add(SensorTime from, SensorTime until) {
    const bool is_apart = empty() || from > until_ + 1min || until + 1min < from_;
    from_ = is_apart ? from : std::min(from_, from);
    until_ = is_apart ? until : std::max(until_, until);
  }
  bool empty() const { return from_ > until_; }
  bool covers(SensorTime time) const { return from_ <= time && time <= until_; }

 private:
  SensorTime from_ = SensorTime::max();
  SensorTime until_ = SensorTime::min();
};

// Nothing if `first`, which has the frame's key, stands for it or makes it a `conflict`.
std::optional<Key> spare_key(const Context& context, const FalseTimes& false_times,
                             const Offer& frame, Instant base, const Arrival& arrival,
                             const Judged& first);

}  // namespace freezeframe::gateway
