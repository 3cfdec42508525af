// The hybrid logical clock of one sensor: it keeps stamps in the order of sequence numbers.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/seen_keys.h"
#include "wire/query.h"

namespace freezeframe::gateway {

// The least stamp above `stamp`.
Stamp successor_of(Stamp stamp);

class Stamper {
 public:
  // The usual case: the next in an unbroken count, later than the last. Its stamp is `base`.
  bool take_if_next(const Key& key, Instant base) {
    if (!smooth_ || key.seq != seq_ + 1 || key.seq == 0 || key.session != session_ ||
        base <= stamp_.instant) {
      return false;
    }
    seq_ = key.seq;
    stamp_ = {base, 0};
    base_ = base;
    return true;
  }

  // False if the key may have a verdict already, which must then be looked up.
  bool surely_new(const Key& key) const;

  // If the key was saved, it was stamped no earlier than this.
  Instant not_before(const Key& key) const;

  // Whether it comes after every saved record of the same count.
  bool is_ahead(const Key& key) const { return !continues(key) || key.seq > seq_; }

  // Gives the key its verdict: the least stamp from `least` on that is above the sensor's records
  // of lower number, or nothing if that is not below those of higher number.
  std::optional<Stamp> place(const Key& key, Instant base, Stamp least);

  // The key got its verdict without being placed.
  void pass(const Key& key);

  // Makes the next record go through `place`.
  void roughen();

  // Forgets the gaps that the seal has passed, and gives the base time up to which the sensor has
  // reported without one.
  Instant reported(Instant seal);

  // Takes in what earlier writers left. Give the saved records by rank, and then the tail.
  void inherit(const Key& key, Stamp stamp);
  void inherit(const SensorTail& tail);

  // What a later writer needs to know.
  SensorTail tail(SensorId sensor) const;

 private:
  // Sequence numbers that were skipped, between two saved records.
  struct Gap {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    Stamp below;
    Stamp above;
    Instant base_below;
  };

  // Apart, since the usual record needs neither.
  struct Irregular {
    std::vector<Gap> gaps;  // In the latest session, rising.
    SeenKeys seen;
  };

  std::vector<Gap>& gaps() const { return irregular_->gaps; }
  SeenKeys& seen() const { return irregular_->seen; }
  Key latest(SensorId sensor) const { return {sensor, session_, seq_}; }
  std::vector<Gap>::const_iterator gap_of(const Key& key) const;
  bool continues(const Key& key) const;
  std::optional<Stamp> fill_gap(const Key& key, Instant base, Stamp least);
  void advance(const Key& key, Instant base, Stamp stamp);

  // Of the latest saved record.
  std::uint64_t seq_ = 0;
  Stamp stamp_{beginning_of_time};
  Instant base_ = beginning_of_time;
  std::uint32_t session_ = 0;
  bool any_saved_ = false;
  // No gap is open, and no higher key has a verdict. Meanwhile `seen` is not kept up to date.
  bool smooth_ = false;

  std::unique_ptr<Irregular> irregular_ = std::make_unique<Irregular>();
};

}  // namespace freezeframe::gateway
