// Finds a device that a trigger may have lost: its sensors have ended, and one that looks like
// their successor reports, but has no tag that says so.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe::triggers {

struct CheckedSpan {
  Instant after;
  Instant through;
};

// A sentence for `status`, which is empty if there is no such device. For a while it also names
// a successor that was tagged only in the `checked` span, since its earlier faults did not fire.
Result<std::string> describe_unfollowed(const Trigger& trigger, const Dataset& dataset,
                                        Reader& reader, CheckedSpan checked);

}  // namespace freezeframe::triggers
