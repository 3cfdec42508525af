// For a span that is read in several parts.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// The options by which each part has the sensors, names and revision that the whole span has. It
// waits until the span's end is stable.
Result<ReadOptions> options_for_parts(Reader& reader, Instant to, const ReadOptions& options);

}  // namespace freezeframe
