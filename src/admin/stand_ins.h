// I5: the nodes that take the places of a group's lost majority in a forced recovery.
#pragma once

#include "admin/survey.h"

namespace freezeframe {

using StandIns = std::vector<Amend::Replace>;

// For each group of which only one replica answers, and with an intact disk.
std::map<GroupId, StandIns> choose_stand_ins(const Survey& survey);

}  // namespace freezeframe
