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

}  // namespace freezeframe::timing
