// After a forced recovery, the groups that had only one copy in a lost site are still short of it.
#pragma once

#include "admin/survey.h"

namespace freezeframe {

// A replacement for each replica in a site of which no node runs, as far as other nodes have room.
std::vector<ReplaceReplica> moves_out_of_lost_sites(const Survey& survey);

}  // namespace freezeframe
