// Writes a recording as a COMTRADE record of the 2013 revision, in UTC.
#pragma once

#include "formats/recording.h"

namespace freezeframe::formats::comtrade {

struct WrittenRecord {
  std::string cfg;
  std::string dat;
  std::vector<std::string> notes;  // On whatever the format could not hold.
};

// The rows must be sorted by time, and there must be one. The data is FLOAT32 if that changes no
// value, and otherwise ASCII. Booleans become status channels.
Result<WrittenRecord> write_record(const Recording& recording, unsigned line_frequency);

}  // namespace freezeframe::formats::comtrade
