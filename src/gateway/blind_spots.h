// Which of a standby's records the other of its pair may never have heard, so that the frontier
// says nothing of them: mostly those of sensors that the other has not taken on, or has only just.
#pragma once

#include <map>

#include "gateway/backlog.h"
#include "gateway/queues.h"
#include "gateway/tenure.h"

namespace freezeframe::gateway {

// Sources start once their gateway is ready, and may skip what is within `lateness` of that. This
// is for the time that they take to start, and that a request to open takes.
constexpr Duration start_slack = 30ms;

class BlindSpots {
 public:
  BlindSpots(const Context& context, const Sensors& sensors, const Queues& queues,
             const Tenure& tenure)
      : context_(context), sensors_(sensors), queues_(queues), tenure_(tenure) {}

  // These two compare one sensor, or all, with the writer's claims. Only while standing by.
  void check(std::uint32_t index);
  void review();

  // The next review checks every sensor, even if the config is the same.
  void on_new_sensor() { reviewed_ = {}; }
  void on_opened() { until_.clear(); }

  // It has taken over for such records, and may be taken over again before they have verdicts.
  void cover_all_so_far() { all_until_ = context_.now.steady; }

  // Whether the writer may lack such records, offered no earlier than `since`.
  bool covers(SensorId first, std::uint32_t count, Uptime since) const;
  bool covers_any_of(const Backlog::Parcel& parcel) const;

  // Whether any such record waits in its sensor's queue.
  bool has_queued() const;

  // Forgets the sensors that have left, or that the writer has heard since before `oldest`.
  void tidy(Uptime oldest);

  // A stream's `hears_from` rises as it claims more. What it claims in plain view is covered here.
  Instant hears_from(const Stream& stream) const {
    return stream.id == watched_ ? watched_hears_from_ : stream.hears_from;
  }

 private:
  bool has_queued(SensorId id, Uptime until) const;

  const Context& context_;
  const Sensors& sensors_;
  const Queues& queues_;
  const Tenure& tenure_;
  std::map<SensorId, Uptime> until_;  // Of the records' arrival.
  Uptime all_until_ = long_ago;
  Term reviewed_;
  StreamId watched_{};
  Instant watched_hears_from_;
};

}  // namespace freezeframe::gateway
