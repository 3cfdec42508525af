// Every delay of a reader. None affects what an answer holds (P9).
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

// Once a collector's twin is ready, it gets at least this long before the twin is asked.
constexpr Duration twin_wait_min = 500us;
constexpr Duration twin_wait_max = 250ms;

// Beyond twice a share's usual lag, its collectors get this long before the replicas are asked.
constexpr Duration collectors_overdue = 25ms;

// --- The catalogue and revisions

// Reads go on while the directory is down, so they wait only briefly for it.
constexpr Duration catalog_wait = 200ms;

// A change of labels is fixed a few milliseconds after its group has heard of it.
constexpr Duration fixing_wait = 5 * catalog_wait;
constexpr Duration fixing_pause = 2ms;

// The newest revision is final once the frontier has passed it and the side streams have sealed it.
constexpr Duration revision_slack = 250ms;

// --- asker.cpp

// Five questions a millisecond are 30,000 messages a second on the fast path, which take about half
// a core here and as much again at the nodes. Beyond that, messages matter more than a little lag.
constexpr Duration busy_window = 20ms;
constexpr std::size_t busy_starts_in_window = 100;

// A busy reader holds questions whose instant is yet to come, so that several share a system call.
constexpr Duration hold_max = 4ms;

// And it lets a gateway put several of its instants in one batch, whose replies share one too. With
// this much, it causes no batch that a gateway would not have cut anyway.
constexpr Duration busy_slack = 4ms;

// However short its wait, a held read of a stable instant gets this long for its turn to come.
constexpr Duration shed_after = 250ms;

// While older reads are parked, a frontier that was heard this recently still stands.
constexpr Duration frontier_lasts = 100ms;

// --- events.cpp

// The search for a last good value goes back this far at first.
constexpr Duration first_look_back = 100ms;

// --- group_link.cpp

constexpr Duration hedge_delay_min = 1500us;
constexpr Duration hedge_delay_max = 100ms;

// Doubling against a sixteenth settles where about one read in twelve wastes a hedge.
constexpr Duration leeway_step = 500us;
constexpr Duration leeway_max = 250ms;
constexpr int leeway_decay = 16;

constexpr Duration subscription_lasts = 200ms;
constexpr Duration renew_after = subscription_lasts / 2;

// News comes with each batch. Without it the gateway is late, or the subscription was not taken.
constexpr Duration news_overdue = 10ms;

// --- group_read.cpp

// Any message may be lost, so a request is repeated, at intervals that double.
constexpr Duration backoff_min = 20ms;
constexpr Duration backoff_max = 250ms;

// How long silent replicas get to do better, once a majority has had its say, or a minority.
constexpr Duration last_word = 25ms;
constexpr Duration last_word_of_two = 100ms;

// However short the caller's wait, silence alone fails no read before this.
constexpr Duration silence_patience = 1s;
static_assert(silence_patience > 2 * backoff_max,
              "a lost request is repeated before the read fails");

// --- read_window.cpp

// How far past the oldest unanswered instant reads are sent. It covers a read that is asked ahead,
// and an eviction.
constexpr Duration window_span = 16ms;

// A read whose instant is stable may be waiting for a slow disk, which newer reads do not need.
constexpr Duration stuck_after = 50ms;

// --- schedule.cpp

// Just short of a millisecond, so as not to take in the next record of a sensor at 1 kHz.
constexpr Duration schedule_margin_max = 999us;

}  // namespace freezeframe::reads::timing
