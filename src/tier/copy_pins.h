// Under release 0.8.0, a copy of a cluster's disks pinned the files that it lacked. Such a pin
// stays for as long as an object of its own stands, which an operator can delete once that copy is
// gone.
#pragma once

#include "tier/round.h"

namespace freezeframe::tier {

// Blocks. For a keeper. It drops the pins that are given up, and reports any other.
Result<> review_pins_of_copies(Round& round, const std::string& place);

}  // namespace freezeframe::tier
