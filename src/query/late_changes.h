// Pages of a range that has thresholds, with late records.
#pragma once

#include "query/answers.h"

namespace freezeframe::storage {

// The sensors whose thresholds all stand in one way throughout a span, in their saved records and
// their late ones alike. No event lies there but at their first records, however those interleave.
struct SteadySensors {
  Selection others{std::in_place};
  Records first_late;  // Of the steady ones: at least the first to tell each threshold.
};

// Blocks. `saved` has the changes among the saved records of the query's span.
Result<SteadySensors> find_steady(Sources& sources, const RangeQuery& query, const Records& saved);

}  // namespace freezeframe::storage
