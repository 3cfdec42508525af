// Every delay of the public Gateway and Reader.
#pragma once

#include "directory/timing.h"

namespace freezeframe::timing {

// --- catalog_copy.cpp

// Half of the default grace.
constexpr Duration copy_used_after = 250ms;

// Beyond a grace that is given. It covers the default one, and two slow refreshes.
constexpr Duration copy_fresh_for = 3s;

// --- dataset_reads.cpp

// A change of labels is fixed as soon as the directory has asked its group again.
constexpr Duration fixing_wait = 5 * directory::timing::brief_wait;
constexpr Duration fixing_pause = directory::timing::busy_interval_min;

// --- late_reads.cpp

// Beyond the dataset's lateness, for the side streams to seal the newest revision.
constexpr Duration revision_slack = 250ms;

// --- reader_loops.cpp

// Past its deadline, a read gives the directory a quarter of its wait, within these bounds.
constexpr Duration refresh_grace_min = 50ms;
constexpr Duration refresh_grace_max = 250ms;

// --- gateway.cpp

constexpr Duration refresh_every = 1s;

// With the directory down, a refresh gives up quickly so as not to hold up a registration.
constexpr Duration refresh_wait = directory::timing::brief_wait;

// --- gateway_inbox.cpp

// Waking the gateway's thread costs a caller several appends. So when they come this close
// together, it comes for the next by itself, a little later.
constexpr Duration flood_gap_max = 50us;
constexpr Duration flood_gathers_for = 250us;

// --- gateway_thread.cpp

// Nodes that were down, or have joined the dataset since, are dialled within this.
constexpr Duration dial_ahead_every = 10s;

// A wall clock this far from the gateway's own deserves an alarm.
constexpr Duration wall_error_max = 1ms;

// With a spool, `finish` and `sync` wait this long for verdicts. A stream that cannot be closed
// within the second span closes after its grace.
constexpr Duration verdicts_awaited = 1s;
constexpr Duration closing_waits = protocol::timing::term_timeout_max;

constexpr Duration lost_span_shown_for = 1h;

// --- spool_heir.cpp

constexpr Duration look_for_spools_every = 100ms;
constexpr Duration former_run_ends_within = 5s;

// --- subscription.cpp

// Instants are asked for in runs, well ahead, so that no request is on a picture's path and one
// packet carries many.
constexpr Duration ahead_max = 100ms;
constexpr Duration ahead_min = ahead_max / 2;
constexpr Duration few_ahead_max = 2 * ahead_max;  // While that is only a few instants.

}  // namespace freezeframe::timing
