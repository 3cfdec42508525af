// Finds a table that has the rows of several sources, though nothing has said which column names
// them.
#pragma once

#include "formats/recording.h"

namespace freezeframe::formats {

// The channel that tells them apart, if there is one. The rows must be in the order of their file.
// Either the sources follow each other in blocks that overlap in time, or they take turns at each
// time.
const Channel* find_source_channel(const Recording& recording);

}  // namespace freezeframe::formats
