// One seeded run: draw a cluster and a workload, strike it with faults, heal it, demand progress.
#pragma once

#include "faults.h"

namespace freezeframe::sim {

// As the faults end, one asks for `status` at once, and the other only when every frontier moves.
// A run can show the deadline of only one of them.
enum class Operator : std::uint8_t { prompt, absent };

// What every live dataset of a campaign has, whatever else is drawn.
enum class Theme : std::uint8_t { none, tier, many_writers, lost_site, lost_history };

// Returns only if every check held.
void run(World& world, Faults::Reach reach, Operator kind, Theme theme);

}  // namespace freezeframe::sim
