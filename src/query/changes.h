// The records of a range that may change its thresholds.
#pragma once

#include <map>

#include "history/reading/sources.h"

namespace freezeframe::storage {

// For each sensor, rising: the instants at which it may have records that a scan does not see, in
// the late log or in another group. Nothing is known of its state after one.
using Interruptions = std::map<SensorId, std::vector<Instant>>;

bool asks_for_changes(const RangeQuery& query);

// One page. If the reader must stay in memory, it fails as `overloaded`.
Result<RangeAnswer> changes_in(Sources& sources, BatchReader& reader, const RangeQuery& query,
                               const Interruptions& interruptions);

}  // namespace freezeframe::storage
