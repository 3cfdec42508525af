// Finds a table that has the rows of several sources, though nothing has said which column names
// them.
#pragma once

#include "formats/recording.h"

namespace freezeframe::formats {

// The channel that tells them apart, if there is one. The rows must be in the order of their file.
// Either the sources follow each other in blocks that overlap in time, or they take turns at each
// time.
const Channel* find_source_channel(const Recording& recording);

// In a long table, the channel that says which point or quantity each row's value is of, if it has
// several. Their rows need not share any time, so this goes by the headings. With `has_one_source`,
// only by one that can mean nothing else.
const Channel* find_point_channel(const Recording& recording, bool has_one_source);

}  // namespace freezeframe::formats
