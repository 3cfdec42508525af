// The largest thing that the cluster could lose with every group going on.
#pragma once

#include <functional>

#include "directory/health.h"

namespace freezeframe::directory {

// "nothing", "node", "host", "rack" or "site".
std::string_view name_of(Loss loss);

// Whether the replica would help its group to go on.
bool is_working(const GroupStatus& status, NodeId node);

// Each loss includes the smaller ones. So copies that share a host survive no rack's loss,
// whatever their labels say.
Survival survival_of(const Catalog& catalog,
                     const std::function<bool(const Group&, NodeId)>& works);

}  // namespace freezeframe::directory
