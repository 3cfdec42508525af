// Turns one GOOSE control block's frames into a record for each state. A frame's time is that of
// the last change, perhaps months ago. If that cannot stand for the moment of hearing it, the state
// is recorded again at that moment, as an observation.
#pragma once

#include <deque>

#include "formats/iec61850/stream.h"

namespace freezeframe::formats::iec61850 {

class GooseStream final : public Stream {
 public:
  using Stream::Stream;

  void take(const Goose& goose, Arrival arrival);
  void tick(Arrival now) override;

  // If that was its latest record, pictures lack its state, which it then observes again.
  void on_rejected(SensorTime time) { lacks_record_ = lacks_record_ || time == latest_; }

  std::uint64_t missed_states() const { return missed_states_; }

 private:
  void describe(const Goose& goose);
  bool is_outdated(std::uint64_t hash, Instant arrival);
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

  SensorTime latest_ = SensorTime::min();  // Of the record that pictures should show.
  Instant observed_at_ = beginning_of_time;
  bool lacks_record_ = false;
  std::uint64_t missed_states_ = 0;
};

}  // namespace freezeframe::formats::iec61850
