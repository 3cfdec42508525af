// Prints the span of time that a dataset covers.
#pragma once

#include "freezeframe/extent.h"
#include "text/cells.h"

namespace freezeframe {

std::string print_extent(const Extent& extent, Notation notation);

}  // namespace freezeframe
