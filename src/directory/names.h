// What may enter the catalogue. Each check names the thing at fault.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe::directory {

// Of a name, a unit, a tag or a reason.
constexpr std::size_t text_size_max = 1024;

// Valid UTF-8 that is not empty or too long, and has no NUL. `what` is such as "a sensor's name".
Result<> check_text(std::string_view what, const std::string& text);

Result<> check_channels(const std::string& sensor, const std::vector<Channel>& channels);

// All of a spec but its channels, which many sensors share.
Result<> check_sensor(const SensorSpec& spec);

// "frequency:float32, tripped:bool"
std::string describe_channels(const std::vector<Channel>& channels);

}  // namespace freezeframe::directory
