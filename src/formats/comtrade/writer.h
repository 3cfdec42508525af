// Writes a recording as a COMTRADE record of the 2013 revision, in UTC.
#pragma once

#include "formats/recording.h"

namespace freezeframe::formats::comtrade {

struct WrittenRecord {
  std::string cfg;
  std::string dat;
  std::vector<std::string> notes;  // On whatever the format could not hold.
  std::uint64_t bad_rows = 0;
};

// The rows must be in order of stamp, and there must be one. The data is FLOAT32 if that changes no
// value and none is missing, and otherwise ASCII. Booleans become status channels.
// `line_frequency` serves if the sensor gives none.
//
// A row of bad data has no analog values. A status channel cannot lack one, so it keeps its last
// good state, and a further one called `bad_data` is set.
Result<WrittenRecord> write_record(const Recording& recording, double line_frequency = 0);

}  // namespace freezeframe::formats::comtrade
