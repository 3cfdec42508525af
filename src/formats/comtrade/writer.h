// Writes a recording as a COMTRADE record of the 2013 revision, in UTC.
#pragma once

#include <map>

#include "formats/recording.h"

namespace freezeframe::formats::comtrade {

struct WrittenRecord {
  std::string cfg;
  std::string dat;
  std::vector<std::string> notes;  // On whatever the format could not hold.
  std::uint64_t bad_rows = 0;
};

// What a recording's own rows do not tell of its bad data.
struct GoodValues {
  using States = std::map<std::string, bool>;  // By channel.

  // For each row with bad data, whether each channel's value is good. Empty if none is.
  std::vector<bool> in_bad_rows;
  States earlier_states;                 // The last good ones before the first row.
  bool starts_from_later_state = false;  // In their place, as in the bundles of 0.7 and before.
};

// The rows must be in order of stamp, and there must be one. The data is FLOAT32 if that changes no
// value and none is missing, and otherwise ASCII. Booleans become status channels.
// `line_frequency` serves if the sensor gives none.
//
// A bad analog value is written as missing. A status channel cannot lack one, so it keeps its last
// good state, or else has its normal one. A further one called `bad_data` marks those rows.
Result<WrittenRecord> write_record(const Recording& recording, double line_frequency = 0,
                                   const GoodValues& good = {});

}  // namespace freezeframe::formats::comtrade
