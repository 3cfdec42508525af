// Finding the verdicts of keys: among the saved records first, then in the late log. It reads only
// those sections and files whose outlines may have one of them.
#pragma once

#include "history/reading/sources.h"

namespace freezeframe::storage {

// The sources have the sections for the span, and the batches that are in none. If the reader must
// stay in memory and cannot, these fail as `overloaded`.
Result<FoundKeys> search_verdicts(Sources& sources, BatchReader& reader, const KeySought& sought);
Result<FoundRuns> search_runs(Sources& sources, BatchReader& reader, const KeySought& sought);

}  // namespace freezeframe::storage
