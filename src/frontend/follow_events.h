// Following events as they happen.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// Reads the stream's next stretch, which takes up to about a second. A stall is no failure: it then
// gives nothing, and the caller may look up before it calls again.
Result<> follow_events(Reader& reader, EventStream& stream, const EventStream::Each& each);

}  // namespace freezeframe
