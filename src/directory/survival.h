// The largest thing that the cluster could lose with every group going on, and giving all its
// history.
#pragma once

#include <functional>

#include "directory/ability.h"

namespace freezeframe::directory {

// "nothing", "node", "host", "rack" or "site".
std::string_view name_of(Loss loss);

// Each loss includes the smaller ones. So copies that share a host survive no rack's loss,
// whatever their labels say.
Survival survival_of(const Catalog& catalog,
                     const std::function<Abilities(const Group&)>& abilities_in);

}  // namespace freezeframe::directory
