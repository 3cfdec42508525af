// The sensors that have no record by a read's instant, in the classes that it reads. One that came
// later must not spoil a past answer, even if its channels do not suit the read.
#pragma once

#include <algorithm>
#include <vector>

#include "freezeframe/ids.h"

namespace freezeframe::reads {

struct Unrecorded {
  SensorId from{UINT32_MAX};       // This and every later id.
  std::vector<SensorId> moved_in;  // From other classes. Sorted.

  bool has(SensorId id) const { return id >= from || std::ranges::binary_search(moved_in, id); }
  bool operator==(const Unrecorded&) const = default;
};

}  // namespace freezeframe::reads
