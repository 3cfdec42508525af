// Which of a file's channels are angles. Only an angle's mean goes round the circle, and a unit
// such as "deg" may also be a temperature's, so the import names every channel that it has had to
// judge.
#pragma once

#include "formats/recording.h"
#include "wire/angle_setting.h"

namespace freezeframe::formats {

// Applies the user's settings, of which the first that matches a channel counts. Of the other
// channels, the notes name each angle, and each that is none but has an angle's heading or values.
void settle_angles(std::span<Recording> recordings, std::span<const AngleSetting> settings,
                   std::vector<std::string>& notes);

}  // namespace freezeframe::formats
