// Sees changes of class through.
#pragma once

#include "operator.h"

namespace freezeframe {

// Only a writer carries out a move, and a later one would save its first records in the old class.
// So this acts as the writer of any of these sensors that needs one. It warns if it cannot.
void carry_out_moves(const OperatorOptions& options, Admin& admin, const std::string& dataset,
                     const std::vector<SensorId>& ids);

}  // namespace freezeframe
