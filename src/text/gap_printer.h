// Prints gaps, with one row for each. In JSON each is a line.
#pragma once

#include "freezeframe/catalog.h"
#include "freezeframe/gaps.h"
#include "text/cells.h"

namespace freezeframe {

// The dataset must have their sensors.
std::string print_gaps(const Dataset& dataset, std::span<const Gap> gaps, bool counts_late,
                       Notation notation);

}  // namespace freezeframe
