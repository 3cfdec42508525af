// Every delay of the watchers of triggers.
#pragma once

#include "base/host.h"

namespace freezeframe::triggers::timing {

constexpr Duration check_every = 100ms;
constexpr Duration stretch_max = 10s;

// Each longer hold changes the settings of all the dataset's groups.
constexpr Duration tell_every = 500ms;

// A restart checks this much again.
constexpr Duration save_every = 1s;

// A node's stop may wait this long.
constexpr Duration patience = 1s;

}  // namespace freezeframe::triggers::timing
