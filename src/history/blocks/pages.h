// A run of the second format can be checked without its block, and a channel without the others.
// So a node can send stored bytes as they are, and only those of the channels that are wanted.
#pragma once

#include "history/blocks/run.h"

namespace freezeframe::storage {

// Appends what a reader of these channels needs of the run, or of all if none is picked. Returns
// the size of those channels in one record.
std::size_t append_sent_run(const SensorRun& run, const Layout& layout,
                            std::span<const PickedChannel> picks, Bytes& sent);

// The next such run, once it has been checked, unless it is meant to have no checksums. It can be
// decoded only with the same picks. Safe on any bytes.
Result<SensorRun> next_sent_run(codec::Reader& sent, const ChannelPlan& plan,
                                bool has_checksums = true);

// Decodes only the run's stamps, into `into`. Safe on any bytes.
Result<> get_stamps(const SensorRun& run, RunColumns& into);

}  // namespace freezeframe::storage
