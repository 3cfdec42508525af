// Finds a trigger's firings among late records. They may be of any time, so it goes by when they
// were logged.
#pragma once

#include "freezeframe/reader.h"
#include "frontend/triggers/bursts.h"

namespace freezeframe::triggers {

// Blocks. Each firing is at a late record, where the condition begins in the view with late
// records. It finds those of the records that were logged in (after, through], and perhaps others.
Result<Bursts> find_late_firings(Reader& reader, const Trigger& trigger, Instant after,
                                 Instant through);

}  // namespace freezeframe::triggers
