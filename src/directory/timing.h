// Every delay of the directory. None affects what it decides (P9).
#pragma once

#include "base/host.h"

namespace freezeframe::directory::timing {

// --- directory_client.cpp

// Surveys are tiny, so they begin soon. Requests and pages may be large, and are seldom lost.
constexpr Duration survey_interval_min = 5ms;
constexpr Duration survey_interval_max = 50ms;
constexpr Duration resend_after = 250ms;

// A sweep dials every node. It waits longer than a new writer takes to step in.
constexpr Duration sweep_after = 750ms;
constexpr Duration sweep_every = 2s;

// --- directory_service.cpp

// These decide only who writes. The group's one slot keeps two writers from both succeeding.
constexpr Duration heartbeat_every = 100ms;
constexpr Duration writer_lost_after = 500ms;
constexpr Duration writer_stagger = 150ms;
static_assert(writer_lost_after > 2 * heartbeat_every, "one lost heartbeat changes no writer");
static_assert(sweep_after > writer_lost_after + writer_stagger);

// A writer that no other replica answers for this long gives way to one that they can reach.
constexpr Duration give_way_after = 2s;

// --- entry_log.cpp

constexpr Duration retry_page_after = 100ms;

// --- reconciler.cpp

// A group with something to do is asked at once, then less and less often.
constexpr Duration busy_interval_min = 2ms;
constexpr Duration busy_interval_max = 100ms;

// A thousand quiet replicas then cost the writer 500 small messages a second.
constexpr Duration quiet_interval_max = 2s;

// A status older than this says nothing of the present.
constexpr Duration status_life = 500ms;
static_assert(status_life > busy_interval_max, "a busy group's status is always fresh");

// Finished archives that are well are asked in turn, so that their number does not matter.
constexpr Duration between_archives = 250ms;

// --- report_board.cpp

constexpr Duration report_life = 60s;

// --- status_poll.cpp

constexpr Duration ask_status_every = 100ms;

}  // namespace freezeframe::directory::timing
