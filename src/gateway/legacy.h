// What passes from one writer of a sensor to the next, by way of the group: its last keys and
// stamps, its clock's correction, and where it has moved.
#pragma once

#include "gateway/sensors.h"

namespace freezeframe::gateway {

// The note to leave in the stream.
SensorNote note_of(Sensors& sensors, std::uint32_t index, std::optional<SensorNote::Move> move);

// Takes over from the sensor's earlier writers. `tail` is null if this group has had none.
void inherit(Sensors& sensors, std::uint32_t index, const SensorTail* tail);

// The same from a tail that says that the sensor has moved on.
void inherit_move(Sensors& sensors, std::uint32_t index, const SensorTail& tail);

// A record that came before its clock's correction was inherited gets it now.
void correct(const ClockTracker& clock, SensorTime time, std::uint32_t& flags, Instant& base);

}  // namespace freezeframe::gateway
