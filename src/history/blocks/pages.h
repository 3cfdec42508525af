// A run of the second format can be checked without its block, and a channel without the others.
// So a node can send stored bytes as they are, and only those of the channels that are wanted.
#pragma once

#include "history/blocks/run.h"

namespace freezeframe::storage {

// Appends the stored ranges that a reader of these channels needs, or of all if none is picked.
// Ranges that adjoin are joined. The run is of the second format.
void add_ranges(const SensorRun& run, std::span<const PickedChannel> picks,
                std::vector<ByteSpan>& ranges);

// The next run of such ranges, end to end, once its checksums have been checked. It can be decoded
// only with the same picks. Safe on any bytes.
Result<SensorRun> next_sent_run(codec::Reader& sent, const ChannelPlan& plan);

}  // namespace freezeframe::storage
