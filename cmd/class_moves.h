// Sees changes of class, and removals of groups, through.
#pragma once

#include "operator.h"

namespace freezeframe {

// Returns once the records of these sensors go to the classes that the catalogue gives them, and to
// no removed group. Only a writer carries out a move, so this acts as the writer of any sensor that
// has none. It fails once no sensor has moved for the usual patience.
Result<> carry_out_moves(const OperatorOptions& options, Admin& admin, const std::string& dataset,
                         const std::vector<SensorId>& ids);

}  // namespace freezeframe
