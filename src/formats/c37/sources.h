// From what each stream of a capture said of each PMU, to one recording for each real source.
#pragma once

#include "formats/recording.h"

namespace freezeframe::formats::c37 {

// One PMU's frames in one stream, under one configuration, in the order in which they came.
struct Heard {
  Recording recording;
  std::string sender;      // Empty if the capture does not say.
  std::size_t place = 0;   // Among the PMUs of its frame that have its name.
  std::uint16_t port = 0;  // That it serves by TCP, or else zero.
};

// Joins those that are one PMU heard on several connections, and names the others apart. Leaves
// out copies, and frames whose time cannot be right. The notes count both.
Contents sort_into_sensors(std::vector<Heard> heard);

}  // namespace freezeframe::formats::c37
