// Which columns of a table hold angles, whose mean has to go round the circle.
#pragma once

#include "formats/csv/header.h"

namespace freezeframe::formats {

// Nothing unless the heading names an angle. Then its unit, as in "angle_deg", which may be empty.
std::optional<std::string> unit_of_angle(const Heading& heading);

}  // namespace freezeframe::formats
