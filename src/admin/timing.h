// Every delay of the operator's commands.
#pragma once

#include "directory/timing.h"
#include "history/timing.h"

namespace freezeframe::timing {

// A replica that takes longer to give its status counts as silent, as it does for the directory.
constexpr Duration answer_wait = directory::timing::status_life;

// Between two looks at something that takes a term or two.
constexpr Duration poll_pause = protocol::timing::term_timeout_min / 2;

// A replica that takes longer is copying, or waits for an operator. `status` shows which.
constexpr Duration verify_wait = 5s;
static_assert(verify_wait > 2 * protocol::timing::term_timeout_max);

// As long as the report of a gateway that has gone is kept.
constexpr Duration rejections_shown_for = directory::timing::report_life;

// --- backup/

constexpr Duration repeat_call_after = directory::timing::resend_after;
constexpr Duration status_patience = 4 * answer_wait;

// For a digest, or a step of a restore: either may wait for much of a disk's work.
constexpr Duration disk_patience = 60s;

// A frontier that stands for this long, beyond the lateness, is stalled, and is taken as it is.
constexpr Duration frontier_patience = verify_wait;

// A copy stays with its replica, whose files it has, unless another is this far ahead.
constexpr Duration source_slack = 1s;
constexpr Duration agreement_pause = 4 * poll_pause;

// A node's disk may be busy, but another replica can be asked instead.
constexpr Duration chunk_patience = 10s;

// On a narrow link, a long answer stops for this long while TCP mends a loss.
constexpr Duration chunk_stall_max = 1s;

// For a group to get a replica that answers.
constexpr Duration replica_patience = 2 * chunk_patience;
constexpr Duration retry_copy_after = 10 * poll_pause;

// A replica keeps its base still for a while after giving it. The rest of that is for its log.
constexpr Duration base_stays_fresh = storage::timing::pin_time * 3 / 10;

// --- credential_notes.cpp

// `cert` must work while no node runs.
constexpr Duration note_credentials_within = 1s;

// --- draining.cpp

constexpr Duration look_at_a_drain_every = 50ms;

}  // namespace freezeframe::timing
