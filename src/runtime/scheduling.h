// Tells the kernel which threads are on the live path. All of it is advice, needs no privilege,
// and is skipped where the kernel declines.
#pragma once

#include "base/host.h"

namespace freezeframe::runtime {

// Each applies to the calling thread.
void schedule_as_loop();
void schedule_as_lane(Lane lane);

}  // namespace freezeframe::runtime
