// The hybrid logical clock of one sensor: it keeps stamps in the order of sequence numbers.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "gateway/door/seen_keys.h"
#include "gateway/live/gaps.h"
#include "gateway/live/lifts.h"
#include "wire/query.h"

namespace freezeframe::gateway {

// The least stamp above `stamp` that leaves room for `between` others.
Stamp successor_of(Stamp stamp, std::uint64_t between = 0);

// What orders a sensor's next records among its saved ones above some instant. Stored in notes.
struct Unsealed {
  std::vector<Gap> gaps;
  std::vector<Lift> lifts;
};

// A sensor's stamper as it was at a move. The records that it tells of stay in the old group.
struct Legacy {
  Instant after;  // The instant of the move.
  SensorTail tail;
  Unsealed unsealed;
};

class Stamper {
 public:
  // The greatest key that has a verdict, with its stamp if it is the latest saved.
  struct Tip {
    Key key;
    std::optional<Stamp> stamp;
    bool is_lifted = false;  // From an earlier instant.
  };

  const SeenKeys& seen() const { return seen_; }
  bool take_skipped(const Key& key) { return seen_.take_skipped(key); }

  // Whether it lies between two saved records, with room for a stamp above the seal.
  bool is_in_gap(const Key& key, Instant seal) const;

  // Whether it comes after every saved record of the same count. Not if that may be forgotten.
  bool is_ahead(const Key& key) const {
    return continues(key) ? key.seq > seq_ : is_ahead_in_another_count(key);
  }

  // Gives the key its verdict: the least stamp from `least` on that is above the sensor's records
  // of lower number, or nothing if that is not below those of higher number in its session. One
  // with no time of its own is above all the sensor's records.
  // An automatic key says nothing of a timed record's order, so there the times decide.
  std::optional<Stamp> place(const Key& key, Instant base, bool timed, Stamp least);

  // The key got its verdict without being placed.
  void pass(const Key& key) { seen_.add(key); }

  // Forgets the gaps and lifts that the seal has passed.
  void forget_through(Instant seal);

  // The base time up to which the sensor has reported without a gap.
  Instant reported() const { return gaps_.first() != nullptr ? gaps_.first()->base_below : base_; }

  Instant latest_stamp() const { return stamp_.instant; }
  bool has_gaps_past(Instant instant) const { return gaps_.any_past(instant); }

  std::optional<Tip> tip() const;

  // Every key after the tip, up to this one, was saved at its base time; or every one was rejected.
  void save_through(const Key& key, Stamp stamp);
  void pass_through(const Key& key);

  // These take in what earlier writers left: first a move's legacy, then the group's recent
  // records, and last the tails. A tail opens no gap, since it does not show what lies before it.
  void inherit(const Unsealed& unsealed);
  void inherit(const SensorTail& tail);

  // `recent` is as in `Tails`, by rank, and may stop short of `latest`.
  void inherit(std::span<const SensorTail::Saved> recent, Instant after,
               const SensorTail::Saved& latest);

  // What a later writer needs to know.
  SensorTail tail(SensorId sensor) const;
  Legacy legacy(SensorId sensor, Instant after) const {
    return {after, tail(sensor), {gaps_.past(after), lifts_.past(after)}};
  }

 private:
  Key latest(SensorId sensor) const { return {sensor, session_, seq_}; }
  bool continues(const Key& key) const;
  bool is_ahead_in_another_count(const Key& key) const;
  std::uint64_t next_seq_in_count_of(const Key& key) const;
  Stamp last_through_session(std::uint32_t session) const;
  Stamp last_lift_through(Instant base) const;
  Instant base_of_latest() const;
  void note_untimed(Instant base, Stamp stamp);
  void inherit(const SensorTail::Saved& saved);
  std::optional<Stamp> fill_gap(const Key& key, Instant base, Stamp least);
  void note_saved(const Key& key, Instant base, Stamp stamp);

  // Of the latest saved record.
  std::uint64_t seq_ = 0;
  Stamp stamp_{beginning_of_time};
  Instant base_ = beginning_of_time;
  std::uint32_t session_ = 0;
  bool any_saved_ = false;

  Gaps gaps_;
  Lifts lifts_;
  Counts others_;  // It may also have an earlier state of the latest record's count.
  SeenKeys seen_;
};

}  // namespace freezeframe::gateway
