// The hybrid logical clock of one sensor: it keeps stamps in the order of sequence numbers.
#pragma once

#include <optional>
#include <vector>

#include "wire/query.h"

namespace freezeframe::gateway {

// Keys that a gateway makes up are in session 0 and count nanoseconds since 1970, so no two runs
// share one. They leave gaps, and promise no order.
constexpr std::uint64_t automatic_seq_min = std::uint64_t{1} << 60;
constexpr bool is_automatic(const Key& key) {
  return key.session == 0 && key.seq >= automatic_seq_min;
}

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

  // Whether it comes after every saved record of the same count.
  bool is_ahead(const Key& key) const { return !continues(key) || key.seq > seq_; }

  // For a key with no verdict: the least stamp from `least` on that is above the sensor's records
  // of lower number. Nothing if that is not below those of higher number.
  std::optional<Stamp> place(const Key& key, Instant base, Stamp least);

  // Makes the next record go through `place`.
  void roughen() { smooth_ = false; }

  // The key got its verdict without being placed.
  void pass(const Key& key);

  // Forgets the gaps that the seal has passed, and gives the base time up to which the sensor has
  // reported without one.
  Instant reported(Instant seal);

  // Takes in what earlier writers left. Give the saved records by rank, and then the tail.
  void inherit(const Key& key, Stamp stamp);
  void inherit(const SensorTail& tail);

  // What a later writer needs to know.
  SensorTail tail(SensorId sensor) const;

 private:
  struct Number {
    std::uint32_t session = 0;
    std::uint64_t seq = 0;
    auto operator<=>(const Number&) const = default;
  };

  // Sequence numbers that were skipped, between two saved records.
  struct Gap {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    Stamp below;
    Stamp above;
    Instant base_below;
    bool unseen = false;  // None of them has a verdict.
  };

  std::size_t gap_of(const Key& key) const;
  bool continues(const Key& key) const;
  std::optional<Stamp> fill_gap(const Key& key, Instant base, Stamp least);
  void advance(const Key& key, Instant base, Stamp stamp);
  void update_smooth();

  // Of the latest saved record.
  std::uint64_t seq_ = 0;
  Stamp stamp_{beginning_of_time};
  Instant base_ = beginning_of_time;
  std::uint32_t session_ = 0;
  bool any_saved_ = false;
  bool smooth_ = false;  // No gap is open, and no higher key may have a verdict.

  std::optional<Number> doubtful_;  // Other keys up to here may have a verdict.
  std::uint64_t automatic_seq_ = 0;
  std::vector<Gap> gaps_;  // In the latest session, rising.
};

}  // namespace freezeframe::gateway
