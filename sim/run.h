// One seeded run: draw a cluster and a workload, strike it with faults, heal it, demand progress.
#pragma once

#include "faults.h"

namespace freezeframe::sim {

// Returns only if every check held.
void run(World& world, Faults::Reach reach);

}  // namespace freezeframe::sim
