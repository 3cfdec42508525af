// How far a sensor's saved records have got in each of its counts. A count is the keys of one
// session, or else the automatic keys.
#pragma once

#include <optional>
#include <vector>

#include "freezeframe/ids.h"
#include "freezeframe/time.h"

namespace freezeframe {

// Keys that a gateway makes up are in session 0 and count nanoseconds since 1970. They leave gaps,
// and promise no order.
constexpr std::uint64_t automatic_seq_min = std::uint64_t{1} << 60;
constexpr bool is_automatic(const Key& key) {
  return key.session == 0 && key.seq >= automatic_seq_min;
}

constexpr bool is_of_one_count(const Key& a, const Key& b) {
  return a.session == b.session && is_automatic(a) == is_automatic(b);
}

struct Count {
  Key greatest;  // Its sensor is of no account.
  Stamp last;
  Instant first = beginning_of_time;  // Its earliest stamp, if that is known.
};

// Stored as it is. Adding a count twice changes nothing.
struct Counts {
  // Past this many, the session that was left longest ago is forgotten.
  static constexpr std::size_t kept_max = 16;

  std::vector<Count> kept;
  std::uint32_t least_forgotten = UINT32_MAX;
  std::uint32_t greatest_forgotten = 0;

  // Gives the count that is forgotten in its place, if any.
  std::optional<Count> add(const Count& count);
  void add(const Counts& others);
  const Count* find(const Key& key) const;

  // Whether a forgotten count may have been the key's.
  bool may_have_forgotten(const Key& key) const {
    return !is_automatic(key) && least_forgotten <= key.session &&
           key.session <= greatest_forgotten;
  }
};

}  // namespace freezeframe
