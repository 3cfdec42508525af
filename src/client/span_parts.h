// For a span that is read in several parts.
#pragma once

#include "freezeframe/reader.h"
#include "wire/query.h"

namespace freezeframe {

// The options by which each part has the sensors, names and revision that the whole span has. It
// waits until the span's end is stable.
Result<ReadOptions> options_for_parts(Reader& reader, Instant to, const ReadOptions& options);

// The part of the span that whole steps of the clock's grid fill, which may be empty. Fails as
// `usage` if the step is not above zero, or there are too many.
Result<Hold> whole_steps_in(Instant from, Instant to, Duration step);

}  // namespace freezeframe
