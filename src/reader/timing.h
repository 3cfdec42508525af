// The delays that a reader's parts share. None affects what an answer holds (P9).
#pragma once

#include "base/host.h"

namespace freezeframe::reads::timing {

// An instant older than this is almost surely stable, so one replica is enough to ask.
constexpr Duration live_age_max = 50ms;

// A reader counts as live for this long after it last asked about the present.
constexpr Duration live_lasts = 10s;

// How long a member may trail the other two before it is evicted. It rises from the least while
// evictions are commoner than below. A reader that hears 300 replicas itself has a queue, which
// makes sound members seem late, so it is the more patient.
constexpr Duration straggle_min = 600us;
constexpr Duration straggle_max = 25ms;
constexpr int collector_evicts_one_in = 50;
constexpr int reader_evicts_one_in = 500;

// A live read that one replica has answered gives the others this long, and then takes the plain
// path. It is more than an eviction takes, since that path is slower.
constexpr Duration majority_overdue = 8ms;

// Once a busy collector's twin is ready, it gets at least this long before the twin is asked.
constexpr Duration twin_wait_min = 500us;

// Beyond twice a share's usual lag, its collectors get this long before the replicas are asked.
constexpr Duration collectors_overdue = 25ms;

}  // namespace freezeframe::reads::timing
