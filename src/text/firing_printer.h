// Prints the firings of a dataset's triggers, the newest first, with one row for each.
#pragma once

#include "freezeframe/catalog.h"
#include "text/cells.h"

namespace freezeframe {

std::string print_firings(const Dataset& dataset, Notation notation, std::size_t most = SIZE_MAX);

}  // namespace freezeframe
