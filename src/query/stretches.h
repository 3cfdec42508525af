// A range that is asked for only to find its gaps.
#pragma once

#include "history/reading/sources.h"

namespace freezeframe::storage {

// One page. If the reader must stay in memory, it fails as `overloaded`.
Result<RangeAnswer> stretches_in(Sources& sources, BatchReader& reader, const RangeQuery& query);

}  // namespace freezeframe::storage
