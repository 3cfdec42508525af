// Finds the firings that only late records show. Those may be of any time, so it goes by when they
// were logged.
#pragma once

#include <map>

#include "freezeframe/reader.h"
#include "frontend/triggers/bursts.h"

namespace freezeframe::triggers {

// What one search leaves for the next, which starts where it ended. An empty one is always right.
struct LateResets {
  std::vector<SensorId> selected;  // Rising. Nothing is known of any other sensor.
  // Those in which a late record may have ended the condition, so that their next fault is no
  // change in the final view. Each is kept at least until that instant.
  std::map<SensorId, Instant> until;
};

// Blocks. Each firing is where the condition begins in the view with late records, and not in the
// final view. It finds those that the records which were logged or stamped in (after, through] give
// rise to, and perhaps others. After a failure, `resets` is of no use.
Result<Bursts> find_late_firings(Reader& reader, const Trigger& trigger, Instant after,
                                 Instant through, LateResets& resets);

}  // namespace freezeframe::triggers
