// Every delay of the runtime.
#pragma once

#include "base/host.h"

namespace freezeframe::timing {

// --- dialler.cpp

constexpr Duration dial_patience = 1s;
constexpr Duration look_up_every = dial_patience;
constexpr Duration first_look_after = 250us;

// --- endpoint.cpp

constexpr Duration refresh_pause = 100ms;
constexpr Duration refresh_under_tls_every = 1s;
static_assert(refresh_under_tls_every > refresh_pause, "or a timed refresh could be skipped");

constexpr Duration bad_credential_shown_for = 1min;

// --- event_loop.cpp

// If this much time goes missing in a turn we were probably paused, and more input may be waiting.
constexpr Duration pause_suspected = 1ms;

// --- inflow_meter.cpp

// Bytes that come in one piece are taken to have needed this long.
constexpr Duration shortest_arrival = 1ms;

// What a connection has carried says something of the link for so long.
constexpr Duration inflow_rate_lasts = 10s;

// --- link.cpp

// A kernel may hold back an acknowledgement for 40 ms, and its timer may be a tick or two late.
constexpr Duration ack_patience = 70ms;
constexpr Duration check_acks_every = 10ms;
static_assert(4 * check_acks_every < ack_patience);

// Long, since the node may only be paused, and each new connection waits in its backlog.
constexpr Duration greeting_patience = 3 * dial_patience;

// --- listener.cpp

constexpr Duration accept_retry = 50ms;

// --- local_cluster.cpp

constexpr Duration node_start_patience = 120s;  // A node checks its log before it listens.
constexpr Duration node_stop_patience = 5s;
constexpr Duration poll_nodes_every = 2ms;

// --- log.cpp

constexpr Duration log_patience_at_exit = 500ms;

// --- process.cpp

constexpr Duration patience_after_kill = 30s;

// --- heap.cpp

constexpr Duration review_heaps_every = 2s;

// --- run_server.cpp

// The protocol itself writes no log, so changes are found by looking. The metrics count those that
// come and go in between.
constexpr Duration log_changes_every = 500ms;

constexpr Duration tend_ballast_every = 1s;

// --- scheduling.cpp

constexpr Duration review_load_every = 100ms;

// The upkeep works for this long with no rest before it takes cores from live reads. At a group's
// usual load, the next block is then due.
constexpr Duration upkeep_starves_for = 1s;

// The same for the logs of archives and the directory, for which a command may be waiting.
constexpr Duration archive_starves_for = 500ms;

// The steps of one chore are a turn apart, which is much less.
constexpr Duration rest_that_clears_debt = 20ms;

// A worker's job seldom takes this long unless it waits for a core, and a grace is far longer.
constexpr Duration review_loan_every = 10ms;

// A thread with the live priority gives way to its equals after about as long as a long turn.
constexpr Duration gives_way_after = 1ms;

// A shorter wait between two turns has found input ready, and has left the core to nobody.
constexpr Duration shortest_sleep = 20us;

// Locks are held for microseconds, and one that is ready to run gets a core within a few turns.
constexpr Duration brief_loan = 2ms;

// --- lock_watch.cpp

// It takes two looks to find a turn held up, and a few must fit in a gateway's grace.
constexpr Duration look_for_locks_every = 40ms;

// --- poller.cpp

// A little more than the time between a crowd's batches, whose turns then read all its requests.
constexpr Duration input_gathers_for = 3500us;

// --- transport.cpp

// So that a fleet of gateways that start together does not flood the nodes with handshakes.
constexpr Duration between_dials_ahead = 10ms;

// --- worker_threads.cpp

// A loop that is held up for much more than a batch period answers its peers and readers late.
constexpr Duration slow_log_job = 2ms;
constexpr Duration quick_log_job = slow_log_job / 2;

constexpr Duration scan_rest_max = 100ms;
constexpr Duration start_thread_again_after = 100ms;

}  // namespace freezeframe::timing
