// A map between numbers, for those that grow with the log. Its copies share what they can, and no
// insertion rebuilds it. Its keys must be random, such as checksums.
#pragma once

#include <optional>

#include "freezeframe/shared_vector.h"

namespace freezeframe::directory {

class NumberMap {
 public:
  struct Pair {
    std::uint64_t key = 0;
    std::uint64_t value = 0;
  };

  std::optional<std::uint64_t> find(std::uint64_t key) const {
    const std::optional<std::uint32_t> place = place_of(key);
    return place ? std::optional(pairs_[*place].value) : std::nullopt;
  }

  void put(std::uint64_t key, std::uint64_t value) {
    const std::uint32_t place = place_of(key).value_or(pairs_.size());
    pairs_.put(place, {key, value});
    index_.add(hash_of(key), place);
  }

  const SharedVector<Pair>& pairs() const { return pairs_; }

 private:
  static std::uint32_t hash_of(std::uint64_t key) {
    return static_cast<std::uint32_t>(key ^ (key >> 32));
  }

  std::optional<std::uint32_t> place_of(std::uint64_t key) const {
    std::optional<std::uint32_t> found;
    index_.for_each(hash_of(key), [&](std::uint32_t place) {
      if (pairs_[place].key == key) found = place;
    });
    return found;
  }

  SharedVector<Pair> pairs_;
  SharedIndex index_;
};

}  // namespace freezeframe::directory
