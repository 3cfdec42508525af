// Works out how far a stream may be sealed, and cuts its batches. docs/time.md has the rules.
#pragma once

#include "gateway/askers.h"
#include "gateway/pacer.h"
#include "gateway/standby.h"
#include "gateway/tenure.h"

namespace freezeframe::gateway {

class Sealer {
 public:
  Sealer(Context& context, GroupId group, Judge::Parts parts, Tenure& tenure,
         const Backlog& backlog, const Askers& askers);

  void on_opened();
  void on_closed() { guard_.reset(); }

  // `prompt` if the outlet has reasons of its own to want acks soon.
  Uptime cut_if_due(bool prompt);
  void cut(Instant seal);

  // Leaves in the open draft what the sensor's next writer needs.
  void write_note(std::uint32_t index, std::optional<SensorNote::Move> move);

  // No on-time record of the sensor is still to come, or to be judged, with a base time at or
  // before this.
  Instant safe_through(std::uint32_t index) const;

  // A record from before this that has not been offered yet is late, or would be but for a hold.
  Instant overdue() const { return backlog_.empty() ? std::max(seal(), waited_out()) : seal(); }

  // The sensor that is keeping the seal furthest back, and why.
  std::optional<LaggardReport> laggard() const;

  // The seal goes no further while a move into or out of this group is under way.
  void pin(Instant pin) { pin_ = std::min(pin_, pin); }
  void unpin() { pin_ = end_of_time; }

  // The other of the pair may have moved a sensor here, at or before the floor, that is still
  // thought to be elsewhere. Until that is ruled out, the seal stays by this floor.
  std::optional<Instant> guard() const { return guard_; }
  void lift_guard() { guard_.reset(); }

  // Falls silent now and then, for long enough that the other of the pair takes over if it can.
  void make_way();

 private:
  Instant seal() const { return drafts_.seal(); }
  Instant waited_out() const { return context_.drained - tenure_.lateness(); }
  Instant least_reported();
  Instant furthest_seal();
  Pacer::State pace(bool prompt);
  void tend_some_sensors();
  void note_corrections_from(std::uint32_t first);

  Context& context_;
  const GroupId group_;
  const bool archive_;
  Sensors& sensors_;
  const Queues& queues_;
  Lookups& lookups_;
  Drafts& drafts_;
  Tenure& tenure_;
  const Backlog& backlog_;
  const Askers& askers_;
  Pacer pacer_;
  Instant pin_ = end_of_time;
  std::optional<Instant> guard_;
  std::uint32_t tend_next_ = 0;
};

}  // namespace freezeframe::gateway
