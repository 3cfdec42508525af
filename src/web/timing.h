// Every delay of the HTTP server.
#pragma once

#include "base/host.h"

namespace freezeframe::web::timing {

// --- call.cpp

// A waiting request holds one of the places for reads.
constexpr Duration request_wait_max = 60s;

// --- health.cpp

// A frontier this far behind is no hiccup, whatever holds it.
constexpr Duration stalled_after = 5s;

// --- revocations.cpp

constexpr Duration read_revocations_every = 1s;

// --- server.cpp

constexpr Duration accept_retry = 10ms;

// --- site.cpp

// However many consoles are open, the nodes are asked at most this often.
constexpr Duration survey_every = 250ms;

// This process may outlive a sensor's name. While the directory is down, only one request in this
// long waits for it.
constexpr Duration names_every = 1s;

}  // namespace freezeframe::web::timing
