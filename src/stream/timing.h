// Every delay of a stream's writer. None affects safety (P9).
#pragma once

#include "base/host.h"

namespace freezeframe::timing {

// Requests are repeated, and replicas polled, only if something was lost or a replica is down, so
// these need not be tight. They must stay well under the shortest grace.
constexpr Duration ask_every = 20ms;
constexpr Duration ask_every_per_sensor = 400ns;
constexpr Duration poll_after = 15ms;
constexpr Duration poll_after_per_stream = 80us;

// A batch that was refused is offered again after a wait that doubles up to this.
constexpr Duration refusal_lasts_max = 16 * poll_after;

// The queue that a backlog keeps ahead of the narrowest link, disk or core. It keeps that one busy
// through a late turn.
constexpr Duration queue_length = 50ms;

// An outage looks like a very long queue, and must not make a side stream rest for as long again.
constexpr Duration late_rest_max = 500ms;

// A stream whose oldest unacked records came this long ago measures its round trip again, but not
// more often than the second span allows.
constexpr Duration stream_far_behind = 1s;
constexpr Duration round_trip_lasts = 2s;

// The pace makes up for turns that are late by this much.
constexpr Duration pace_slack = 20ms;

// Batches whose records came further apart than this are paced as if they had not.
constexpr Duration paced_apart_max = 5 * ask_every;

// A writer that is cut off polls this often as its grace runs out, so that it can use all of it.
constexpr Duration last_polls_every = ask_every / 10;

// Batches that are sealed ahead share their acks. Their records must not have to be spooled.
constexpr Duration ack_wanted_every = 2 * ask_every;

// A side stream waits for its group to be upgraded, which is in no hurry.
constexpr Duration upgrade_asked_every = 5 * ask_every;

// An idle side stream's writer shows that it is alive this many times in each grace.
constexpr int polls_per_grace = 4;

}  // namespace freezeframe::timing
