// Keeps a config's list of the times when sensors had no gateway.
#pragma once

#include "wire/epoch.h"

namespace freezeframe::protocol {

// Before the stream is closed for its silence.
void begin_absence(Config& config, const Stream& stream);

// Once the stream has claimed more sensors.
void end_absences(Config& config, const Stream& stream);

}  // namespace freezeframe::protocol
