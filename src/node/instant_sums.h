// W3. Rows count batches, and two replicas' rows are seldom at the same count. So a reader compares
// the sum of an instant, which stands for each stream up to the first batch that seals it.
#pragma once

#include "log/store.h"

namespace freezeframe {

// Each different sum of the instants in (after, through], all of which the store holds. Nothing if
// a stream has no sums, since it began under an earlier release.
std::optional<std::vector<RunningSum>> instant_sums(const Store& store, const Config& config,
                                                    Instant after, Instant through);

}  // namespace freezeframe
