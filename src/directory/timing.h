// Every delay of the directory. None affects what it decides (P9).
#pragma once

#include "group/timing.h"

namespace freezeframe::directory::timing {

// Heartbeats, and a request that got no answer, are sent this often.
constexpr Duration repeat_every = protocol::timing::heartbeat;
static_assert(2 * repeat_every < protocol::timing::request_lifetime,
              "an Amend stands at the replicas although one repeat of it is lost");

// --- directory_service.cpp

// These decide only who writes. The group's one slot keeps two writers from both succeeding.
constexpr Duration writer_lost_after = 5 * repeat_every;
constexpr Duration writer_stagger = repeat_every * 3 / 2;  // The next hears the first's heartbeat.

// A writer that no other replica answers for this long gives way to one that they can reach.
constexpr Duration give_way_after = 4 * writer_lost_after;

// So does one that cannot follow the log, but after twice as long each time, up to this.
constexpr Duration stuck_after_max = 16 * give_way_after;

// --- directory_client.cpp

// Surveys are tiny, so they begin soon. Requests and pages may be large, and are seldom lost.
constexpr Duration survey_interval_min = 5ms;
constexpr Duration survey_interval_max = repeat_every / 2;
constexpr Duration resend_after = 5 * survey_interval_max;

// A fetch outlasts its caller's wait for as long as each page comes within this: 0.5 Mbit/s.
constexpr Duration page_wait = 10s;

// A sweep dials every node. It waits until a new writer would have stepped in, and been found.
constexpr Duration sweep_after = writer_lost_after + writer_stagger + 2 * survey_interval_max;
constexpr Duration sweep_every = give_way_after;

// What reads and ingest wait for the catalogue, since they go on while the directory is down.
constexpr Duration brief_wait = 4 * survey_interval_max;

// --- editor.cpp

// For so long a change that gives out ids waits for groups that this writer has not heard.
constexpr Duration groups_awaited = 3s;

// --- reconciler.cpp

// A group with something to do is asked at once, then less and less often, down to `repeat_every`.
constexpr Duration busy_interval_min = 2ms;

// A thousand quiet replicas then cost the writer 500 small messages a second. It is less where
// the catalogue's `replace_after` needs that.
constexpr Duration quiet_interval_max = 2s;

// With automatic replacement off, one that is under way is still given up after this long.
constexpr Duration give_up_after = 30s;

// Limping replicas are replaced no more often than this.
constexpr Duration between_limping_replicas = 5s;

// A status older than this says nothing of the present.
constexpr Duration status_life = 5 * repeat_every;

// Finished archives that are well are asked in turn, so that their number does not matter.
constexpr Duration between_archives = 250ms;

// Every node is asked for a group of which no replica works, less and less often. The gap between
// any two such sweeps bounds their cost when a thousand archives are down.
constexpr Duration seek_interval_min = status_life;
constexpr Duration seek_interval_max = 20s;
constexpr Duration between_seeks = 20ms;

// --- vacancy.cpp

// A dead replica loses its vote after this part of `replace_after`, but no sooner than the second:
// a process that has crashed is back by then.
constexpr int vote_waits_per_copy = 6;
constexpr Duration vote_wait_min = 5s;

// --- spreading.cpp

// A replica is moved only among nodes that have answered for this long, or for `replace_after` if
// that is less. So a rack's machines have time to come back together, and one that flaps gets none.
constexpr Duration settled_after_max = 10 * quiet_interval_max;

// Before a node is doubled up for the sake of racks, a free one has so many of those to come back.
constexpr int last_resort_waits = 3;

// A node that failed to take a replica is left alone for one of them, then for two, and so on.
constexpr Duration rest_max = 1h;

// --- survival.cpp

// A learner whose frontier is this far behind could not take a member's place at once.
constexpr Duration trails_after = quiet_interval_max + 2 * status_life;

// --- node_watch.cpp

// A node's figure for its free room may be this old.
constexpr Duration room_lags = 2s;

// --- detour.cpp

// A peer that has left a request unanswered for this long is also tried by way of another replica.
constexpr Duration detour_after = 5 * repeat_every / 2;

// That replica passes answers back for this long after a request.
constexpr Duration detour_lasts = groups_awaited + quiet_interval_max;

// --- report_board.cpp

constexpr Duration report_life = 60s;

}  // namespace freezeframe::directory::timing
