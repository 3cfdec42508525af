// Turns the counts of scaled channels into their units. A node knows no scales, so the reader does.
#pragma once

#include "reader/choice.h"

namespace freezeframe::reads {

// Whether any of them may have a scale. Others need no catalogue.
bool has_counts(const Records& records);

// `stored` is the catalogue that describes the records, with only their channels.
Result<Records> in_units(const Records& records, const Dataset& stored);

}  // namespace freezeframe::reads
