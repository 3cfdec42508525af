// Every delay of the group protocol. None affects safety (P9): each only trades a quick reaction
// against wasted work.
#pragma once

#include "stream/timing.h"

namespace freezeframe::protocol::timing {

// Hellos and rows between peers while nothing is wrong, and Hellos while a term is awaited.
constexpr Duration heartbeat = 100ms;
constexpr Duration urgent_heartbeat = heartbeat / 10;
constexpr Duration heartbeat_slack = 10ms;  // Longer than the time between batches.

// A peer counts as up for this long after a Hello. It is below the default grace, so that a group
// which is cut into pieces sees an outage before it sees a silent gateway.
constexpr Duration presence = 3 * heartbeat + heartbeat / 2;  // Two may be lost.

// In a status, a link counts as cut after this long.
constexpr Duration unheard_after = 3 * presence;

// A look-up of history that only one peer has waits so long for that peer, and then does without.
constexpr Duration history_awaited = 10s;

// A gateway's batches are this far apart while nobody reads. While pictures flow, each announces a
// rest, by which the next may be later.
constexpr Duration usual_period = 4ms;
constexpr Duration rest_max = 4 * usual_period;

// Rows come back inside the next batch. Past this, any rest and the group's patience, ask the peers
// directly.
constexpr Duration relay_overdue = 2 * usual_period;

// A peer that serves a crowd is sent each new seal for this long. Its heartbeats renew that.
constexpr Duration seals_sent_for = 5 * heartbeat / 2;

// With many writers, rows go straight to the peers, at most this often.
constexpr Duration trade_rows_every = 2ms;

// Their configs are large. One that is in no hurry goes out this often, and a writer that asks for
// the same again gets it after the second span.
constexpr Duration leisurely_config_every = 4ms;
constexpr Duration config_repeated_after = heartbeat;

// The policies that look at every stream then do so once in this long for each, within bounds.
constexpr Duration survey_period_per_stream = 32us;
constexpr Duration survey_period_min = trade_rows_every;
constexpr Duration survey_period_max = relay_overdue;

// A member that trails the majority for the group's patience is evicted. That is twice the time in
// which a majority usually acks a batch, which covers a round trip, a sync and their spread.
constexpr Duration patience_min = 3ms;
constexpr Duration patience_max = 25ms;
constexpr Duration evict_from_archive_after =
    10 * patience_max;  // Nobody waits for an archive's frontier.

// In a group that spans sites, the patience is longer by two round trips to the furthest peer: one
// for a batch and its row, and one to ask. This much more allows for a wide network's jitter.
constexpr Duration jitter_between_sites = 20ms;
constexpr Duration round_trip_at_first = 30ms;
constexpr Duration round_trip_max = 250ms;
constexpr Duration round_trip_window = 1s;

// An ack is late if it trails the majority's by more than the second worst replica's hardly ever
// does, and by at least this.
constexpr Duration tolerance_min = 1ms;
static_assert(tolerance_min < patience_min, "a member is late before it is evicted");

// A penalty wears off as time passes. So a replica is kept out if it is late thirty times a second.
// An eviction adds little, since a collector asks for one whenever that is quicker than waiting.
constexpr Duration penalty_for_lateness = 33ms;
constexpr Duration penalty_for_a_stall = 5ms;
constexpr Duration penalty_to_readmit = 100ms;
constexpr Duration penalty_to_evict = penalty_to_readmit * 3 / 2;
constexpr Duration penalty_max = 4 * penalty_to_readmit;
static_assert(penalty_for_lateness + penalty_for_a_stall < penalty_to_evict,
              "one stall keeps nobody out");

// A member that has to be asked for its row over twenty times a second gets longer to show it.
constexpr Duration suspicion_lasts = 50ms;
constexpr Duration leeway_per_suspicion = 500us;
constexpr Duration leeway_max = 10ms;

// A learner catches up this many times faster than the stream was written, resting at most this
// long between fetches. Flat out, a rack that comes back would take every core from the live path.
constexpr int catch_up_speed = 3;
constexpr Duration fetch_rest_max = 8ms;

// A learner that trails the frontier by more than this has much to fetch.
constexpr Duration far_behind = 2 * patience_max;

constexpr Duration fetch_timeout_min = 20ms;
constexpr Duration fetch_timeout_max = 1s;

// A term takes two syncs and three hops. The timeout follows the last term's duration, and doubles
// with each failure.
constexpr Duration term_timeout_min = 10ms;
constexpr Duration term_timeout_max = 2s;
constexpr int patiences_per_term = 3;  // So that a slow group's first term is not given up on.

// A request stands until its sender would have repeated it twice. But an Open must not outlive
// its writer, or it would open a stream that nobody writes, which has a whole grace of its own.
constexpr Duration request_lifetime = 3 * heartbeat;
constexpr Duration open_lifetime = 28ms;
static_assert(open_lifetime > freezeframe::timing::ask_every, "a live writer's Open never lapses");
constexpr Duration trust_lifetime = term_timeout_max * 3 / 2;  // It outlasts a term that fails.

// After a spell this long with no working epoch, gateways get their whole grace again.
constexpr Duration outage = 2 * term_timeout_min;

// By this long after an outage, a writer has polled, been answered and asked to open.
constexpr Duration writers_heard_after = 2 * freezeframe::timing::ask_every;

// After an outage this long, the other writers' batches wait for that too. Through a shorter one, a
// replica that was running has heard the writers.
constexpr Duration long_outage = 250ms;

// They also wait for a writer that has asked for a stream, until it has been silent for as long as
// a script's grace.
constexpr Duration entrant_awaited = 100ms;

// The clock stream's step, and how far it moves at once while nobody reads.
constexpr Duration clock_step = 1ms;
constexpr Duration idle_clock_step = 100 * clock_step;

// A group that starts waits this long for the third clock, and as long before it tells of a doubt.
constexpr Duration all_clocks_heard = 1s;

// At such a start, a peer's clock that seems this much behind may only have a slow link.
constexpr Duration hello_delay_max = 2s;

// At such a start, a client's clock decides between two that differ by no more than this.
constexpr Duration clocks_differ = 10s;

// A client's word against the nodes' clocks stands for this long after it was last heard.
constexpr Duration witness_stays = 2s;

// An instant that a reader waits for is taken to be within this of its clock, if it shows none.
constexpr Duration long_wait = 1min;

// A wall clock that is further past the ceiling has jumped. The ceiling follows two that have
// stayed there for this many times the size of their jump.
constexpr Duration jump_min = 20ms;
constexpr int jump_outlasted = 10;

// A writer that has jumped with the replicas may hold the frontier for as long as this, once.
constexpr Duration jump_waited_out = 1min;

// Between two tries to copy a span from a peer.
constexpr Duration between_span_copies = 1s;

// A turn that comes later than it was due by more than this means that the process was paused.
constexpr Duration turn_slack = 300us;

// A writer that has not been heard for this long is sent no more rows.
constexpr Duration writer_lifetime = 10s;

// S7. Trusted disks listen for so long before they go on alone. A writer has dialled again, and
// polled, several times by then.
constexpr Duration sightings_awaited = 2 * heartbeat;

// I4. The least by which a forced term's counter rises, for when the clock is no help.
constexpr std::uint64_t forced_term_leap = 1'000'000;

}  // namespace freezeframe::protocol::timing
