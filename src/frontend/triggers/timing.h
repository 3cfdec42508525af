// Every delay of the watchers of triggers.
#pragma once

#include "base/host.h"

namespace freezeframe::triggers::timing {

constexpr Duration check_every = 100ms;

// So much is read at once, and twice as much each time that it takes under `check_every`.
constexpr Duration stretch_min = 10s;

// Each longer hold changes the settings of all the dataset's groups.
constexpr Duration tell_every = 500ms;

// So does each note of progress, which also stays in the directory's log for good. There are two in
// a retention, within these bounds. Past an allowance, a node makes only one in `note_earned_in`.
constexpr Duration note_every_min = 1s;
constexpr Duration note_every_max = 1h;
constexpr Duration note_earned_in = 5min;
constexpr int notes_allowed = 500;

// A restart checks this much again.
constexpr Duration save_every = 1s;

// A shorter wait is not worth a warning.
constexpr Duration stall_shown_after = 5s;

// A watcher that has stood still for so long checks each class by itself, for so long at a time.
constexpr Duration scout_after = 2s;
constexpr Duration scout_turn_max = 10s;

// One that names its devices checks those by themselves once other groups keep it so far behind.
constexpr Duration scout_lead_min = 500ms;

// It looks so often for a device that has gone on in a sensor which it does not follow. That sensor
// must have reported for so long after the last that it does follow.
constexpr Duration look_for_unfollowed_every = 3s;
constexpr Duration outlasted_after = 1s;

// Once that sensor is tagged, `status` says for so long that its earlier faults did not fire.
constexpr Duration late_tag_shown_for = 1h;

// An alarm may wait so long for its condition to last.
constexpr Duration lasting_max = std::chrono::days(30);

// Alertmanager forgets its alerts when it restarts, so those that are raised are posted again. One
// that no node has posted for the lease ends by itself.
constexpr Duration repeat_alerts_every = 10s;
constexpr Duration alert_lease = 15min;

// A node that was a moment behind may have posted a raising after another's clearing.
constexpr Duration repeat_clearings_for = 1min;

// A node's stop may wait this long.
constexpr Duration patience = 1s;

}  // namespace freezeframe::triggers::timing
