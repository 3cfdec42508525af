// What an export must know of bad data, beyond the rows and channels that it has.
#pragma once

#include "export/excerpt.h"

namespace freezeframe {

// Fills in the part's `good`. `claimed` stands for states whose records have expired.
Result<> find_good_values(Reader& reader, const Excerpt& excerpt, ReadOptions options,
                          const EarlierStates& claimed, Excerpt::Part& part);

}  // namespace freezeframe
