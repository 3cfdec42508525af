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

// Whether a CFG-3 gave it values that a CFG-2 is not known to give.
bool is_scaled_by_config3(const Recording& recording);

// Of two recordings of one PMU: false if one may lack scales that a CFG-3 gave the other.
bool are_scaled_alike(const Recording& one, const Recording& other);

// Joins those that are one PMU heard on several connections, and names the others apart. Leaves
// out copies, and frames whose time cannot be right. The notes count both.
Contents sort_into_sensors(std::vector<Heard> heard);

}  // namespace freezeframe::formats::c37
