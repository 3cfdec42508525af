// The reads that a group refuses for ever, since it may once have given other answers to them:
// before a restore, or before a forced recovery (I8).
#pragma once

#include "wire/epoch.h"
#include "wire/query.h"

namespace freezeframe {

// Empty if the query can be answered.
std::optional<std::string> why_lost(const Query& query, const Config& config);

// The least revision that the answer may name. A reader takes the greatest that any group names, so
// a group that is asked to choose one names none before a revision that it has given up.
Revision least_revision_for(const Query& query, const Config& config);

}  // namespace freezeframe
