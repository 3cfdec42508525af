// A directory that was forced to go on from an old disk may lack sensors that its groups have
// records of. Their ids must not go to other sensors, which would then show those records.
#pragma once

#include "admin/admin.h"

namespace freezeframe {

// Registers each as a retired sensor `lost-ID`, and says how many there were in each live dataset.
Result<std::map<std::string, std::size_t>> keep_ids_of_lost_sensors(Admin& admin);

}  // namespace freezeframe
