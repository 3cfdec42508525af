// What a long run says while it goes on, so that a failure shows early and a run that is cut short
// still leaves its figures.
#pragma once

#include "bench/report/report.h"

namespace freezeframe::bench {

class Progress {
 public:
  // A line about the time since the last call, and one for each new mishap or example.
  std::string describe(Elapsed now, const Report& so_far);

 private:
  Elapsed time_{};
  Report last_;
};

}  // namespace freezeframe::bench
