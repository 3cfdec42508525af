// For a span that is read in several parts.
#pragma once

#include "freezeframe/reader.h"
#include "wire/epoch.h"

namespace freezeframe {

// The options by which each part has the sensors, names and revision that the whole span has. It
// waits until the span's end is stable.
Result<ReadOptions> options_for_parts(Reader& reader, Instant to, const ReadOptions& options);

// The lost spans that such a read of (from, to] passes over, in order. A sensor may have changed
// in one, so whatever follows a value from record to record must start again at its `to`, which has
// a picture of its own. That may be past the span.
std::vector<Hold> losses_passed(const Dataset& dataset, Instant from, Instant to,
                                const ReadOptions& options);

}  // namespace freezeframe
