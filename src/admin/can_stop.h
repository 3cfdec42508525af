// Whether the cluster would go on without some of its nodes.
#pragma once

#include "admin/survey.h"

namespace freezeframe {

// A sentence for each group that would stop, or that could no longer give all of its history.
std::map<GroupId, std::string> obstacles_to_stopping(const Survey& survey, const Nodes& nodes);

}  // namespace freezeframe
