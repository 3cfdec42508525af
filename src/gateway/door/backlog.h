// What waits outside the door, in order of arrival: while there is no stream, while the other of a
// pair writes, or while too much is unacked.
//
// An untimed record is never late, so its parcel must be judged before the present whatever the
// floor. Sensors that have such records are kept apart, so that the others' parcels can be left to
// the late lane unread.
#pragma once

#include <set>

#include "gateway/door/sensors.h"
#include "gateway/spool/parcel_queue.h"

namespace freezeframe::gateway {

class Backlog : public ParcelQueue {
 public:
  Backlog(Context& context, GroupId group, Sensors& sensors)
      : ParcelQueue(context, group), sensors_(sensors) {}

  void keep(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival);

  // The same for one with a time. `flags` replaces the offer's own.
  [[gnu::always_inline]] void keep_timed(std::uint32_t index, const Offer& offer,
                                         std::uint32_t flags, Instant base,
                                         const Arrival& arrival) {
    Parcel& parcel = put(index, offer, flags, base, arrival);
    // It may yet be given a correction that is inherited.
    if (!sensors_.hot(index).trusted && (flags & flag::corrected) == 0)
      parcel.greatest_base = std::max(parcel.greatest_base, context_.clock);
  }

  [[gnu::always_inline]] void prefetch(std::uint32_t index) const {
    if (index >= runs_.size()) return;
    __builtin_prefetch(runs_.data() + index, 1);
    __builtin_prefetch(runs_.data() + index + 1, 1);
  }

  // These came before all that it has, and hold the seal until they are judged.
  void put_back(const std::vector<Held>& records);

  // Of another run, which may have come before, between or after those that it has.
  void merge(std::vector<Parcel> parcels);

  // Every record that had reached the gateway by then has been let in.
  Instant drained() const {
    return empty() ? context_.drained : std::min(context_.drained, front().drained);
  }

  // The same, but for untimed records, unless they are a pair's or it is told to hold for them.
  Instant timed_drained() const;
  void hold_for_untimed(bool holds) { holds_for_untimed_ = holds; }

  // Another gateway has had all that has come so far.
  void mark_overheard();

  // Puts the times of an earlier run's parcels to use, once this run's clock is confirmed. Until
  // then they all seem to have come at the restart, and to be older than any other record. So no
  // gap or missing cause could be given up until the whole spool, or another's backlog, was in
  // lines.
  void date_leftovers();
  void date_arrival(Parcel& parcel) const;  // That part of it, for one that a standby takes out.

  // The first parcels, if no record of them can be saved any more. None passes one that stays,
  // since it may have a retry of a record there.
  std::vector<Parcel> take_beneath(Instant floor);

  // Their records, in order. What is only in the spool is shared unread, so that the group which
  // they have moved to judges none of their later records first.
  std::vector<Parcel> take_sensors(std::set<SensorId> sensors);

 private:
  [[gnu::always_inline]] Parcel& put(std::uint32_t index, const Offer& offer, std::uint32_t flags,
                                     Instant base, const Arrival& arrival) {
    if (index >= runs_.size()) [[unlikely]]
      runs_.resize(sensors_.size());
    const Hot& hot = sensors_.hot(index);
    Parcel& parcel = open_parcel(hot.apart, arrival);
    add_to(parcel, runs_[index], offer, flags, base, hot.layout);
    if (!offer.causes.empty()) [[unlikely]]
      close_if_dense(parcel);
    return parcel;
  }
  void close_if_dense(const Parcel& parcel);

  Sensors& sensors_;
  std::vector<RunEnd> runs_;  // By sensor. Its run in the open draft is of much older records.
  bool holds_for_untimed_ = false;
};

// Parcels for the records, in order.
std::vector<Parcel> pack(Context& context, Sensors& sensors,
                         const std::vector<const Held*>& records);

}  // namespace freezeframe::gateway
