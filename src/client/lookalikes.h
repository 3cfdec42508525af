// Sensors that may be of one PMU or stream, although no tag says so. A gateway of release 0.8.0
// tags no successor, and a later one cannot always tell which sensor has ended.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// The value of `follows_sensor` by which an operator says that a sensor has replaced no other.
constexpr std::string_view follows_none = "none";

// Sorted. Its sensors have had one device, gateway and IDCODE, and one station or name.
using Lookalikes = std::vector<SensorId>;

// Each set that has one of these sensors, and whose members are not all kin.
std::vector<Lookalikes> unsettled_lookalikes(const Dataset& dataset,
                                             const std::vector<SensorId>& sensors);

// An instant that is stable for these sensors.
Result<Instant> stable_for(Reader& reader, std::vector<SensorId> sensors);

// The stamp of the last record that any of them has by that instant, or `beginning_of_time`.
Result<Instant> last_stamp_of(Reader& reader, std::vector<SensorId> sensors, Instant at);

}  // namespace freezeframe
