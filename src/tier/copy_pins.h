// O9. A copy of a cluster's disks may lack files that only the tier has. It pins those, for as long
// as an object of its own stands, which an operator can delete once that copy is gone.
#pragma once

#include "tier/round.h"

namespace freezeframe::tier {

// Both block.

// For a replica that is no keeper, once the round has seen what is on its disk.
Result<> pin_for_a_copy(Round& round, const std::string& place);

// For a keeper. It drops the pins that are given up, and reports any other.
Result<> review_pins_of_copies(Round& round, const std::string& place);

}  // namespace freezeframe::tier
