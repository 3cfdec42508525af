// The spans that decide what a published frame says.
#pragma once

#include "devices/timing.h"
#include "reader/schedule.h"

namespace freezeframe::devices::timing {

// --- picture_frames.cpp, pmu_mapping.cpp

// Devices round their times by no more.
constexpr Duration same_report = 1ms;

constexpr double rounding_rate_max = reads::ReportSchedule::rounding_rate_max;
constexpr Duration same_instant = reads::ReportSchedule::same_instant;

// Two frequencies that are further apart show no rate of change, unless reports are as rare.
constexpr Duration rocof_span_max = 2s;

// --- nominal_frequencies.cpp

// Longer than a fault that leaves a sensor's last records without a frequency.
constexpr Duration frequency_look_back = 1min;

// --- publisher.cpp

// Pictures of chosen sensors do not show a new one, so a PMU that goes on as one after a long
// silence is absent for up to this long.
constexpr Duration fetch_catalog_every = 250ms;

// --- client_session.cpp

// For so long after a device's last record, the directory is asked before each frame without one.
constexpr Duration change_takes_max = 5s;

// If it is slower than this, frames do not wait for it again for a while.
constexpr Duration prompt_fetch_max = 200ms;
constexpr Duration slow_fetch_pause = 1min;

}  // namespace freezeframe::devices::timing
