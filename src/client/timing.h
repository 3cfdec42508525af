// Every delay of the public Gateway and Reader.
#pragma once

#include "base/host.h"

namespace freezeframe::timing {

// --- gateway.cpp

constexpr Duration refresh_every = 1s;

// With the directory down, a refresh gives up quickly so as not to hold up a registration.
constexpr Duration refresh_wait = 200ms;

// --- gateway_thread.cpp

// A wall clock this far from the gateway's own deserves an alarm.
constexpr Duration wall_error_max = 1ms;

// With a spool, a gateway that stops waits this long for verdicts. A stream that cannot be closed
// within the second span closes after its grace.
constexpr Duration spooling_finish_waits = 1s;
constexpr Duration closing_waits = 2s;

constexpr Duration lost_span_shown_for = 1h;

// --- subscription.cpp

// Instants are asked for in runs, well ahead, so that no request is on a picture's path and one
// packet carries many.
constexpr Duration ahead_max = 100ms;
constexpr Duration ahead_min = ahead_max / 2;

}  // namespace freezeframe::timing
