// Every delay of the operator's commands.
#pragma once

#include "base/host.h"

namespace freezeframe::timing {

// --- admin.cpp

constexpr Duration poll_pause = 3ms;

// --- backup/node_calls.cpp

constexpr Duration repeat_call_after = 250ms;
constexpr Duration status_patience = 2s;
constexpr Duration digest_patience = 60s;

// --- backup/restore.cpp

constexpr Duration restore_patience = 60s;
constexpr Duration restore_poll_pause = 10ms;

// --- bootstrap.cpp

constexpr Duration round_wait = 500ms;
constexpr Duration round_pause = 5ms;

// A replica that takes longer is copying, or waits for an operator. `status` shows which.
constexpr Duration verify_wait = 5s;

// --- diagnosis.cpp

constexpr Duration rejections_shown_for = 60s;

// --- survey.cpp

constexpr Duration answer_wait = 500ms;

// --- backup/backup.cpp

// For the frontier to pass the backup's start. A stalled one is then taken as it is.
constexpr Duration frontier_patience = 5s;
constexpr Duration agreement_pause = 20ms;

// --- backup/group_copier.cpp

// A node's disk may be busy, but another replica can be asked instead.
constexpr Duration chunk_patience = 10s;

// For a group to get a replica that answers.
constexpr Duration replica_patience = 20s;
constexpr Duration retry_copy_after = 50ms;

// A replica keeps its base still for a second after giving it.
constexpr Duration base_stays_fresh = 300ms;

}  // namespace freezeframe::timing
