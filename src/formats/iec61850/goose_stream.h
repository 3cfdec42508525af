// Turns one GOOSE control block's frames into a record for each state. A frame's time is that of
// the last change, perhaps months ago. If that cannot stand for the moment of hearing it, the state
// is recorded at that moment, as an observation; and only there, if other frames belie its time.
#pragma once

#include <deque>

#include "formats/iec61850/stream.h"

namespace freezeframe::formats::iec61850 {

class GooseStream final : public Stream {
 public:
  using Stream::Stream;

  void take(const Goose& goose, Arrival arrival);
  void tick(Arrival now) override;

  // Of the record that pictures should show.
  SensorTime latest() const { return latest_; }

  // Pictures may lack its state. If another listener may have heard a later one, only the next
  // frame shows that it still holds.
  void observe_again(bool awaits_a_frame) {
    lacks_record_ = !values_.empty();
    awaits_a_frame_ = awaits_a_frame;
  }

  // When it is overdue, unless it is so already or gives no lifetime: then `end_of_time`.
  Instant expires() const { return expires_; }

  std::uint64_t missed_states() const { return missed_states_; }

  // How far its time was ahead of its arrival, at the last change whose time could not be right.
  std::optional<Duration> clock_lead() const { return clock_lead_; }

  // The longest silence that it has asked to be allowed.
  Duration longest_lifetime() const { return longest_lifetime_; }

 private:
  void take_change(const Goose& goose, std::uint64_t hash, Arrival arrival);
  void describe(const Goose& goose);
  bool is_outdated(std::uint64_t hash, Instant arrival);
  void follow_clock(Arrival now);
  void expire(Arrival now);
  void observe(Arrival when);
  void give(SensorTime time, Instant arrival, std::uint32_t flags);

  Bytes packed_;  // The last frame's values.
  Bytes values_;  // The present state's, and so on.
  std::uint32_t flags_ = 0;
  std::uint64_t hash_ = 0;
  std::optional<std::uint32_t> number_;
  Instant expires_ = end_of_time;
  std::deque<std::pair<std::uint64_t, Instant>> replaced_;  // Hashes, with when each was.

  SensorTime latest_ = SensorTime::min();         // Of the record that pictures should show.
  SensorTime known_through_ = SensorTime::min();  // When the present state was last heard.
  bool is_disbelieved_ = false;                   // Its clock, until a change is heard at its time.
  std::optional<Duration> clock_lead_;
  Duration longest_lifetime_{};
  Duration lead_{};                          // Of the listener's time of day.
  SensorTime midnight_ = SensorTime::min();  // Of the last leap second that it has followed.
  Instant observed_at_ = beginning_of_time;
  bool lacks_record_ = false;
  bool awaits_a_frame_ = false;
  std::uint64_t missed_states_ = 0;
};

}  // namespace freezeframe::formats::iec61850
