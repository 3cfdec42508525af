// Keeps a config's list of the times when sensors had no gateway.
#pragma once

#include "wire/epoch.h"

namespace freezeframe::protocol {

// Before the stream is closed for its silence.
void begin_absence(Config& config, const Stream& stream);

// Once the stream has claimed more sensors.
void end_absences(Config& config, const Stream& stream);

// Whether one may have been forgotten, in a group of at most so many sensors.
bool may_have_forgotten_absence(const Config& config, std::size_t sensors);

}  // namespace freezeframe::protocol
