// Works out how far a stream may be sealed, and cuts its batches. docs/time.md has the rules.
#pragma once

#include <set>

#include "gateway/live/company.h"
#include "gateway/live/pacer.h"
#include "gateway/live/questions.h"
#include "gateway/live/seal_ahead.h"

namespace freezeframe::gateway {

class Sealer {
 public:
  Sealer(GroupState& group, const Questions& questions)
      : context_(group.context), group_(group), questions_(questions), pacer_(group.context) {}

  void on_opened();
  void on_acked();
  void on_closed() { group_.holds.release(HoldReason::guard); }

  // `prompt` if the writer has reasons of its own to want acks soon.
  Uptime cut_if_due(bool prompt);
  void cut_unsealed();  // The seal follows at the end of the turn.

  // Leaves in the open draft what the sensor's next writer needs.
  void write_note(std::uint32_t index, std::optional<SensorNote::Move> move);

  // One of its next batches will have such a note, if the sensor's arrival is worth one.
  void note_arrival(std::uint32_t index);
  bool owes_notes() const { return !arrivals_.empty() && group_.stream.is_open(); }

  // No on-time record of the sensor is still to come, or to be judged, with a base time at or
  // before this. None counts as on time that takes longer than `lateness_max`.
  Instant safe_through(std::uint32_t index, Duration lateness_max) const;

  // Whether another writer of the group seals the present at once. The stream must be open.
  bool has_quick_company() const {
    return company_.is_quick(context_, *group_.stream.writer()->config());
  }

  // What the least hold is for, unless the seal keeps up with the clock.
  std::optional<LaggardReport> laggard() const;

  // An earlier writer may have moved a sensor here, at or before the floor, that is still
  // thought to be elsewhere. Until that is ruled out, the seal stays by this floor: for a
  // grace at most, unless the catalogue shows such a move.
  void guard_seal();
  const SealHold* guard() const { return group_.holds.find(HoldReason::guard); }

  // Call `on_not_listening` if messages are then left unread.
  Uptime messages_awaited_at() const {
    return group_.stream.is_open() ? pacer_.messages_awaited_at() : long_ago;
  }
  void on_not_listening() { group_.stream.writer()->stop_listening(); }

  // Falls silent now and then, for long enough that the other of the pair takes over if it can.
  void make_way();
  void stop_making_way() { pacer_.end_silence(); }

 private:
  Instant seal() const { return group_.drafts.seal(); }
  Instant waited_out() const { return group_.backlog.timed_drained() - lateness(); }
  Duration lateness() const;
  void watch_backfill();
  bool is_being_acked() const;
  Instant least_reported(Instant waited_out);
  void renew_holds();
  void hold_for_registrations();
  void hold_for_input();
  SealHold least_hold() const;
  SealHold with_its_sensor(SealHold hold) const;
  void tell_of_holder(Instant seal);
  Pacer::State pace(bool prompt);
  std::optional<Uptime> seal_ahead(const Pacer::State& state, Instant reachable);
  void cut(Instant seal, std::optional<Uptime> quiet_until = {});
  void tend_some_sensors();
  void note_some_arrivals();
  void note_corrections_from(std::uint32_t first);

  Context& context_;
  GroupState& group_;
  const Questions& questions_;
  Pacer pacer_;
  SealAhead ahead_{group_};
  std::optional<Uptime> quiet_until_;  // If the last batch was sealed ahead.
  mutable Company company_;
  Uptime cut_at_ = long_ago;
  Uptime blame_at_ = long_ago;
  Uptime acked_at_ = long_ago;
  Uptime resumed_at_ = long_ago;               // The first ack after an outage.
  Instant passed_registration_ = end_of_time;  // The instant of its hold.
  std::set<std::uint32_t> arrivals_;           // That are still to be noted.
  std::uint32_t tend_next_ = 0;
  int writers_ = 1;  // That hold the frontier.
  Term counted_in_;
  bool cut_unsealed_ = false;
};

}  // namespace freezeframe::gateway
