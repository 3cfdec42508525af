// Every delay of the HTTP server.
#pragma once

#include "directory/timing.h"

namespace freezeframe::web::timing {

// --- call.cpp

// A waiting request holds one of the places for reads.
constexpr Duration request_wait_max = 60s;

// --- health.cpp

// A frontier this far behind the dataset's lateness is no hiccup, whatever holds it.
constexpr Duration stalled_after = 5s;
static_assert(stalled_after > 2 * protocol::timing::term_timeout_max);

// --- site.cpp

// However many consoles are open, the nodes are asked at most this often.
constexpr Duration survey_every = 250ms;

// This process may outlive a sensor's name. While the directory is down, only one request in this
// long waits for it.
constexpr Duration names_every = 5 * directory::timing::brief_wait;

}  // namespace freezeframe::web::timing
