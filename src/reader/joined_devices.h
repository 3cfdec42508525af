// What a read that follows devices does with the several sensors of one, besides naming them alike.
#pragma once

#include "reader/choice.h"

namespace freezeframe::reads {

// Leaves each device only its latest row.
std::shared_ptr<const Records> latest_of_devices(std::shared_ptr<const Records> picture,
                                                 const Firsts& firsts);

// Where two sensors of a device have records in one window, and one has all the channels of the
// other, that one takes the window over. `dataset` has the summaries' channels.
void join_windows(std::map<SensorId, SensorSummary>& summaries, const Dataset& dataset,
                  const Firsts& firsts);

}  // namespace freezeframe::reads
