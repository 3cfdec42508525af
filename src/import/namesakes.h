// A table that a read gave has lost some of what the catalogue knows of its sensors, such as their
// exact types and ratios. If it comes back to the same cluster, that can be found again by name.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe {

// The catalogue is fetched at the first call. Sensors of `target` come first, and then live ones.
// Of the others, it leaves out whatever they disagree on.
formats::Namesakes namesakes_in(const std::string& cluster_file, const std::string& target);

// Gives it the channels and facts of the first namesake that can hold its rows, if there is one.
void adopt_namesake(formats::Recording& recording, const formats::Namesakes& namesakes);

}  // namespace freezeframe
