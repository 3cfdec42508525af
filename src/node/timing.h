// Every delay of a node's services. None affects what an answer holds (P9).
#pragma once

#include "group/timing.h"
#include "reader/timing.h"

namespace freezeframe::timing {

// --- cause_watch.cpp

constexpr Duration await_lasts = 200ms;

// A question is repeated to only one replica, so the others keep it through a backlog's wait.
constexpr Duration cause_watched_for = 2s;

// A little more often than a gateway repeats its question.
constexpr Duration hurry_every = 3ms;

// Most causes are younger than this, and so still in memory.
constexpr Duration recent_cause = 20ms;

// --- ceiling_file.cpp

// Well within what a start allows the clocks beyond the ceiling that it recalls.
constexpr Duration ceiling_saved_within = protocol::timing::jump_min / 2;
constexpr Duration save_ceiling_again_after = 1s;

// --- crowd.h

constexpr Duration crowd_counted_over = 100ms;
constexpr Duration crowd_lasts = 3 * crowd_counted_over;
constexpr Duration crowd_spreads_for = reads::timing::spread_remembered;

// --- hosted_group.cpp

// A replica that comes back costs its group a term, so a disk that keeps failing is left to rest.
constexpr Duration probe_disk_every = 250ms;

// --- key_service.cpp

constexpr Duration key_request_lasts = 1s;

// A search that took longer was mostly waiting for a core, or for another group's search.
constexpr Duration search_rest_max = 50ms;

// --- proxy.h

// An asker that has not read for this long gives way to another, from the next epoch on.
constexpr Duration proxy_wanted_for = 100ms;

// --- read_service.cpp

// P8. With no fault, an instant is stable this long after its lateness has run out.
constexpr Duration stable_within = 2 * protocol::timing::usual_period;

// A replica learns of a delivery from the next batch, so two rests may pass before its frontier
// does.
constexpr Duration resting_frontier_age_max = stable_within + 2 * protocol::timing::rest_max;

// For a seal and a trade of rows.
constexpr Duration sealed_on_request_within = protocol::timing::patience_max;

// --- rest.cpp

// A replica whose disk has finished no write for this long is shown as failed.
constexpr Duration disk_hangs_after = 5s;

// A search for a cause is given up after this long, if the tier is known to have trouble.
constexpr Duration tier_search_max = 250ms;

// Long enough to hear both peers and to go through a term. Each step of that is news again.
constexpr Duration awake_for = protocol::timing::presence + protocol::timing::heartbeat;

// A replica keeps the directory's word of a vacancy for so long, which covers a change of writer.
constexpr Duration vacancy_kept_for = 1min;

// --- former_copies.cpp

// After the last request. A group that still needs it searches again.
constexpr Duration former_copy_open_for = 30s;

// --- schedule.cpp

// Resting replicas greet their peers in turn, from which a peer with a new disk learns of them.
// That is quick for one round after a node was lost.
constexpr Duration between_visits = 1s;
constexpr Duration between_quick_visits = 50ms;

// One that has not caught up rests for longer than it tried.
constexpr Duration between_recoveries = 1s;
static_assert(between_recoveries > 2 * awake_for);

// --- read_service.cpp

// A reader that waits for longer repeats its read, so one that vanished is soon forgotten.
constexpr Duration parked_read_lasts = 10s;
static_assert(parked_read_lasts > 2 * reads::timing::backoff_max);

// The most that a reader is granted. Those of this release ask for less.
constexpr Duration subscription_max = 1s;
constexpr Duration slack_max = 10ms;
static_assert(subscription_max >= reads::timing::subscription_lasts &&
              slack_max >= reads::timing::busy_slack);

// The instants of a crowd share batches, which are at least this far apart.
constexpr Duration crowd_batch_period = 3ms;

// A reader that has waited this long for the other rows has taken the plain path.
constexpr Duration combining_lasts = 10ms;
static_assert(combining_lasts > reads::timing::majority_overdue + reads::timing::straggle_min);

// A replica compares the moves in its base with its peers' at each start, and then this often.
constexpr Duration check_moves_every = 10min;
constexpr Duration ask_for_moves_every = 500ms;

}  // namespace freezeframe::timing
