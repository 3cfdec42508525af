// One group of a pair, while the other gateway writes it.
//
// What the standby hears waits in its backlog, where a takeover finds it. Once the frontier has
// passed a parcel, none of it can be saved any more, and it goes down the late lane. That drops a
// record only on evidence that the group has its key, and logs any other. So a standby takes over
// only from silence, from a writer that has taken on, or still hears, only some of its sensors, or
// from one that keeps stalling or falling behind.
#pragma once

#include "gateway/late/late_lane.h"
#include "gateway/standby/hearing.h"
#include "gateway/standby/pace_policy.h"
#include "gateway/standby/takeover_policy.h"

namespace freezeframe::gateway {

class Standby {
 public:
  Standby(GroupState& group, const FrontierWatch& watch, LateLane& late)
      : context_(group.context), group_(group), watch_(watch), late_(late) {}

  // Call it on each message while standing by. False if that was so already.
  bool begin();

  // The writer's sensors, or this gateway's, have changed.
  void on_sensors_changed() { unwritten_.reset(); }
  void on_frontier(const Frontier& answer);

  void on_writers_stalls(Duration stalls) { pace_.on_writers_stalls(stalls, context_.now.steady); }

  // For each record that is kept. It is on the hot path.
  void on_record(std::uint32_t index, Duration age) {
    hearing_.on_record(index);
    if (age > late_after_) [[unlikely]]
      on_late_record(index);
  }

  // The stream is this gateway's own, and its sensors are loaded.
  void end();

  // It has taken a sensor on, and may lack its first records.
  void on_adopted();

  // It may lack records with base times up to this.
  Instant hears_from() const;

  // For how long the other has to be silent.
  Duration patience() const;

  // Whether none of the sensors here can have been moved away, unnoticed, at or before `instant`.
  bool knows_moves_through(Instant instant) const;

 private:
  Uptime hearing_since() const;
  std::vector<SensorId> own_sensors() const;
  std::vector<SensorId> writers_sensors() const;
  std::vector<SensorId> find_unwritten() const;
  bool has_unwritten_record(const Parcel& parcel);
  void on_late_record(std::uint32_t index);
  void review_misses();
  void note_writers_delay(const Frontier& answer);
  void review_pace();
  bool may_lack_records() const;
  Duration behind() const;
  void listen();
  void take_back_tracked();
  bool lacks_a_sensor() const;

  Context& context_;
  GroupState& group_;
  const FrontierWatch& watch_;
  LateLane& late_;
  bool stood_by_ = false;
  Uptime adopted_at_ = context_.now.steady;
  std::optional<Uptime> hearing_since_;
  std::optional<std::vector<SensorId>> unwritten_;  // Sorted. Found when first needed.
  Uptime overlooked_at_ = long_ago;                 // When a record of one was last passed.
  TakeoverPolicy takeover_;
  PacePolicy pace_;
  Hearing hearing_;
  Duration late_after_ = Duration::max();  // The lateness, while it stands by.
  Uptime listened_at_ = long_ago;
  Uptime relieve_until_ = long_ago;
  Uptime took_over_at_ = long_ago;
  Uptime reviewed_at_ = long_ago;
  bool draining_ = false;  // As of then.
  bool may_be_deaf_ = false;
  std::optional<Uptime> deaf_until_;  // When that was last so.
};

}  // namespace freezeframe::gateway
