// What the replicas' statuses show of their clocks.
#pragma once

#include "admin/holdup.h"

namespace freezeframe {

// For a live group that can seal nothing until clocks are set right.
std::optional<Holdup> held_by_clocks(const Group& group, const GroupStatus& status);

// The nodes whose wall clocks are far from the time that their groups go by.
std::vector<std::string> clock_warnings(const Survey& survey);

}  // namespace freezeframe
