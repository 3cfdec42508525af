// Prints sensors in the order of their deviations.
#pragma once

#include "freezeframe/ranking.h"
#include "text/cells.h"

namespace freezeframe {

std::string print_ranking(std::span<const Deviation> ranking, Notation notation);

}  // namespace freezeframe
