// A config notes when the group took each version of its sensors' labels. The directory dates
// changes by these notes, so it can date one again, or give up its span, after it has lost entries.
#pragma once

#include "wire/epoch.h"

namespace freezeframe::protocol {

// Call it once `config` has its bound and settings. `former` is the version that its base had.
void note_labels_step(Config& config, std::uint64_t former, Instant clock);

}  // namespace freezeframe::protocol
