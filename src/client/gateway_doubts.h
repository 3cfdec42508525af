// Gets a gateway's doubts of its clock into its sensors' tags, and keeps them there.
#pragma once

#include "admin/admin.h"
#include "gateway/clock/clocked_source.h"

namespace freezeframe::gateway {

// Leaves in `doubts` those that the catalogue is not known to have.
void tell_of_doubts(Admin& admin, const std::string& dataset, std::vector<ClockDoubt>& doubts);

// A sensor's tags are replaced by those of its spec, so that gets the sensor's spans in doubt.
void keep_doubts(const Dataset& dataset, std::vector<SensorSpec>& specs);

}  // namespace freezeframe::gateway
