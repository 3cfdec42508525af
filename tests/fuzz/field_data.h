// What must hold of whatever the reader of a file format gives.
#pragma once

#include "base/check.h"
#include "formats/rates.h"
#include "formats/recording.h"

namespace freezeframe::formats {

inline void check_contents(Result<Contents> contents) {
  if (!contents) return CHECK(!contents.error().message.empty(), "an error says why");
  for (Recording& recording : contents->recordings) {
    CHECK(recording.values.size() == recording.size() * recording.row_size(), "rows are whole");
    sort_by_time(recording);
    CHECK(usual_rate(recording) >= 0, "a rate is a number");
  }
}

}  // namespace freezeframe::formats
