// Those of a sensor's saved records that were stamped past their base times. A newer record must
// follow such a one, or pictures would show the older value.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "freezeframe/time.h"

namespace freezeframe::gateway {

// It is stored as it is, in notes.
struct Lift {
  Instant base;
  Stamp stamp;
};

// Of the records that were lifted to one instant only the last counts, since no picture shows the
// others. There is at most one for each record above the seal.
class Lifts {
 public:
  // The greatest stamp of those that are no newer than `base`.
  Stamp last_through(Instant base) const;

  std::optional<Lift> last() const;
  std::vector<Lift> past(Instant instant) const;  // Rising.

  // In any order, and as often as may be.
  void add(const Lift& lift);

  void forget_through(Instant seal);

 private:
  std::map<Instant, Stamp> by_base_;  // The stamps' instants rise too.
};

}  // namespace freezeframe::gateway
