// Every delay of a reader. None affects what an answer holds (P9).
#pragma once

#include "group/timing.h"

namespace freezeframe::reads::timing {

// An instant older than this is almost surely stable, so one replica is enough to ask.
constexpr Duration live_age_max = 50ms;

// A reader counts as live for this long after it last asked about the present.
constexpr Duration live_lasts = 10s;

// How long a member may trail the other two before it is evicted. It rises from the least while
// evictions are commoner than below. A reader that hears 300 replicas itself has a queue, which
// makes sound members seem late, so it is the more patient.
constexpr Duration straggle_min = 600us;
constexpr Duration straggle_max = protocol::timing::patience_max;
constexpr int collector_evicts_one_in = 20;
constexpr int reader_evicts_one_in = 500;

// An asker with two proxies needs no round trip. So it waits until nothing else holds the picture,
// and this much longer.
constexpr Duration straggle_by_proxy = 400us;

// A live read that one replica has answered gives the others this long, and then takes the plain
// path. It is more than an eviction takes, since that path is slower.
constexpr Duration majority_overdue = 8ms;
static_assert(majority_overdue > protocol::timing::patience_min);

// Any message may be lost, so a request is repeated, at intervals that double. No wait for one
// replica or collector grows past the longest of those.
constexpr Duration backoff_min = 20ms;
constexpr Duration backoff_max = 250ms;

// Once a collector's twin is ready, it gets at least this long before the twin is asked.
constexpr Duration twin_wait_min = 500us;
constexpr Duration twin_wait_max = backoff_max;

// Beyond twice a share's usual lag, its collectors get time to pass a straggler before the replicas
// are asked.
constexpr Duration collectors_overdue = straggle_max;

// --- asker.cpp

// Five questions a millisecond are 30,000 messages a second on the fast path, which take about half
// a core here and as much again at the nodes. Beyond that, messages matter more than a little lag.
constexpr Duration busy_window = 20ms;
constexpr std::size_t busy_starts_in_window = 100;

// A busy reader lets a gateway put several of its instants in one batch, whose replies share one
// too. With this much, it causes no batch that a gateway would not have cut anyway.
constexpr Duration busy_slack = 4ms;
static_assert(busy_window % busy_slack == 0ns, "a window has a whole number of batches");

// For as long, it holds questions whose instant is yet to come, so that several share a system
// call.
constexpr Duration hold_max = busy_slack;

// However short its wait, a held read of a stable instant gets this long for its turn to come.
constexpr Duration shed_after = backoff_max;

// While older reads are parked, a frontier that was heard this recently still stands.
constexpr Duration frontier_lasts = protocol::timing::heartbeat;

// How often groups that have never answered are forgotten, if there are many.
constexpr Duration forget_groups_every = 1s;

// --- events.cpp

// The search for a last good value goes back this far at first.
constexpr Duration first_look_back = 100ms;

// --- group_link.cpp

constexpr Duration hedge_delay_min = 1500us;
constexpr Duration hedge_delay_max = 100ms;

// A group is far off if its evictions take this long. Past the most, the link may be full.
constexpr Duration far_trip_min = straggle_min;
constexpr Duration far_trip_max = straggle_max;

// Doubling against a sixteenth settles where about one read in twelve wastes a hedge.
constexpr Duration leeway_step = 500us;
constexpr Duration leeway_max = backoff_max;
constexpr int leeway_decay = 16;

// A replica's word that its group is crowded stands for this long.
constexpr Duration crowd_remembered = backoff_max;

// Its word that the crowd is too large for one replica stands for longer, since the load on each
// then falls. A front that another has beaten is left alone for up to as long.
constexpr Duration spread_remembered = 1s;

// The usual lag of a live answer moves in steps of at least this, and never passes the most.
constexpr Duration lag_step_min = 200us;
constexpr Duration usual_lag_max = 5s;

constexpr Duration subscription_lasts = 200ms;
constexpr Duration renew_after = subscription_lasts / 2;

// News comes with each batch. Without it the gateway is late, or the subscription was not taken.
constexpr Duration news_overdue = 10ms;
static_assert(news_overdue > 2 * busy_slack && news_overdue < renew_after);

// --- group_read.cpp

// How long silent replicas get to do better, once a majority has had its say, or a minority.
constexpr Duration last_word = straggle_max;
constexpr Duration last_word_of_two = hedge_delay_max;
static_assert(last_word > backoff_min, "they are asked once more meanwhile");

// However short the caller's wait, silence alone fails no read before several repeats.
constexpr Duration silence_patience = 4 * backoff_max;

// Unless the caller chose that wait, and a group that has answered before says nothing at all. Then
// a live read gets only `last_word_of_two`, and one of the past twice that.
constexpr Duration prompt_patience = 2 * last_word_of_two;

// A replica at work speaks only when it is asked again, so it gets that long from then.
constexpr Duration working_patience = backoff_max + prompt_patience;

// A replica that has been reading its disk for this long is joined by another. It is given up on
// only if it gets nowhere, for longer than a busy machine keeps it off the cores.
constexpr Duration working_alone_max = 2 * backoff_max;
constexpr Duration stalled_after = 10s;

// With no other replica to compare it with, a page that will take longer is asked of a second.
constexpr Duration lone_page_takes_max = 5s;

// While others fill a link, one connection may carry nothing for this long, as TCP backs off.
constexpr Duration crowded_out_max = 2s;

// --- read_window.cpp

// How far past the oldest unanswered instant reads are sent. It covers a read that is asked ahead,
// and an eviction.
constexpr Duration window_span = 2 * majority_overdue;

// Instants that are asked for well ahead go this far past it, so that one packet carries many.
constexpr Duration ahead_span = 2 * backoff_max;

// A read whose instant is stable may be waiting for a slow disk, which newer reads do not need.
constexpr Duration stuck_after = live_age_max;

// --- schedule.cpp

// Just short of a millisecond, so as not to take in the next record of a sensor at 1 kHz.
constexpr Duration schedule_margin_max = 999us;

}  // namespace freezeframe::reads::timing
