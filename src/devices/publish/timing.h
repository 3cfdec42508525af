// The spans that decide what a published frame says.
#pragma once

#include "devices/timing.h"

namespace freezeframe::devices::timing {

// --- picture_frames.cpp, pmu_mapping.cpp

// Devices round their times by no more.
constexpr Duration same_report = 1ms;

// --- nominal_frequencies.cpp

// Longer than a fault that leaves a sensor's last records without a frequency.
constexpr Duration frequency_look_back = 1min;

// --- publisher.cpp

// Pictures of chosen sensors do not show a new one, so a PMU that goes on as one is absent for up
// to this long.
constexpr Duration fetch_catalog_every = 250ms;

}  // namespace freezeframe::devices::timing
