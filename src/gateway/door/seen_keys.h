// Which of one sensor's keys surely have no verdict yet, so that they need no look-up.
#pragma once

#include <optional>
#include <vector>

#include "wire/counts.h"

namespace freezeframe::gateway {

class SeenKeys {
 public:
  bool surely_new(const Key& key) const;

  // Whether it is surely new, and below the greatest.
  bool is_skipped(const Key& key) const { return hole_of(key) != holes_.end(); }

  // The greatest such below this key.
  std::optional<Key> skipped_before(const Key& key) const;

  // Whether it is skipped, and if so it is new no longer.
  bool take_skipped(const Key& key);

  // This gateway has judged the key. Any that it skips are known to be new.
  void add(const Key& key);

  // Every key from the greatest so far up to this one may have a verdict.
  void cover(const Key& key);

  std::optional<Key> greatest(SensorId sensor) const;
  std::uint64_t greatest_automatic() const { return automatic_seq_; }

 private:
  struct Number {
    std::uint32_t session = 0;
    std::uint64_t seq = 0;
    auto operator<=>(const Number&) const = default;
  };

  struct Hole {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
  };

  std::vector<Hole>::const_iterator hole_of(const Key& key) const;

  std::optional<Number> greatest_;
  std::uint64_t automatic_seq_ = 0;
  std::vector<Hole> holes_;  // In the greatest key's session, rising.
};

}  // namespace freezeframe::gateway
