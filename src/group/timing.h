// Every delay of the group protocol. None affects safety (P9): each only trades a quick reaction
// against wasted work.
#pragma once

#include "base/host.h"

namespace freezeframe::protocol::timing {

// Hellos and rows between peers while nothing is wrong, and Hellos while a term is awaited.
constexpr Duration heartbeat = 100ms;
constexpr Duration urgent_heartbeat = 10ms;

// A peer counts as up for this long after a Hello. It is below the default grace, so that a group
// which is cut into pieces sees an outage before it sees a silent gateway.
constexpr Duration presence = 350ms;

// Rows come back inside the next batch, within 5 ms. Past this, ask the peers directly.
constexpr Duration relay_overdue = 7ms;

// After asking or being asked, a replica sends each new row straight to its peers for this long.
constexpr Duration direct_for = 3ms;

// A replica that trails the majority for this long is asked directly; and then evicted.
constexpr Duration suspect_after = 1300us;
constexpr Duration evict_after = 3ms;
constexpr Duration evict_from_archive_after = 250ms;  // Nobody waits for an archive's frontier.

// How long a learner must keep up to be readmitted. It doubles with each recent eviction, at most
// this many times, and one eviction is forgiven for each spell of keeping up.
constexpr Duration readmit_after = 10ms;
constexpr unsigned readmit_doublings_max = 7;
constexpr Duration forgive_after = 2s;

// A batch that a peer has is probably on its way here too. Fetch it only after this.
constexpr Duration fetch_after = 1500us;

// A learner catches up this many times faster than the stream was written, resting at most this
// long between fetches. Flat out, a rack that comes back would take every core from the live path.
constexpr int catch_up_speed = 3;
constexpr Duration fetch_rest_max = 8ms;

constexpr Duration fetch_timeout_min = 20ms;
constexpr Duration fetch_timeout_max = 1s;

// A term takes two syncs and three hops. The timeout follows the last term's duration, and doubles
// with each failure.
constexpr Duration term_timeout_min = 10ms;
constexpr Duration term_timeout_max = 2s;

// Writers repeat a request every 20 ms, and operators about every 100 ms.
constexpr Duration request_lifetime = 300ms;
constexpr Duration trust_lifetime = 3s;

// After a spell this long with no working epoch, gateways get their whole grace again.
constexpr Duration outage = 20ms;

// The clock stream's step, and how far it moves at once while nobody reads.
constexpr Duration clock_step = 1ms;
constexpr Duration idle_clock_step = 100ms;

// A turn that comes later than it was due by more than this means that the process was paused.
constexpr Duration turn_slack = 300us;

}  // namespace freezeframe::protocol::timing
