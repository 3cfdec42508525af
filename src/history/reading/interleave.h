// From runs, which are by sensor, to a table in the order of a range.
#pragma once

#include "history/blocks/run.h"
#include "wire/query.h"

namespace freezeframe::storage {

// Appends their own records that come after that position, with the channels that the plan picks.
// Each sensor's runs must be in order.
void append_interleaved(std::span<const RunColumns> runs, const RangePosition& after,
                        const ChannelPlan& plan, Records& into);

}  // namespace freezeframe::storage
