// The first GOOSE state of a capture says when it began, by a clock that may be wrong. Whoever was
// listening at that time has recorded the change already, and rightly.
#pragma once

#include <map>

#include "formats/recording.h"

namespace freezeframe {

// Whether the first of its sorted rows is such a change.
bool begins_with_hearsay(const formats::Recording& recording);

// For the captures of one archive, in the order in which they are given.
class HeardSpans {
 public:
  // `archive` may be null.
  explicit HeardSpans(const Dataset* archive) : archive_(archive) {}

  // Takes out that row if an earlier capture covers it. The same recording again fares the same.
  void drop_hearsay(formats::Recording& recording);

 private:
  struct Span {
    SensorTime to;
    bool is_covered = false;  // Its hearsay.
  };

  const Dataset* archive_;
  std::map<std::string, std::map<SensorTime, Span>> spans_;  // By sensor and start.
};

}  // namespace freezeframe
