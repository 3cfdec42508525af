// Times in whole milliseconds may be exact, at 1,000 reports a second, or be rounded by most of a
// period, at 960. Only the sensor's rate and its own records tell which.
#pragma once

#include "formats/recording.h"

namespace freezeframe {

// How far rounding or cutting may have moved the sorted rows from their reports' times. Each row's
// time is a multiple of `unit`. `rate` is the sensor's, or zero, and `report` is the time of one of
// its own records.
Duration rounding_of_reports(const formats::Recording& recording, Duration unit, double rate,
                             std::optional<SensorTime> report);

}  // namespace freezeframe
