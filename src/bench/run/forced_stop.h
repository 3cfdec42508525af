// Ends an interrupted run that does not end by itself, as when it is in a call that blocks.
#pragma once

#include <thread>

#include "bench/run/machine.h"
#include "bench/run/schedule.h"

namespace freezeframe::bench {

// It removes the run's files. The run's processes end with this one.
class ForcedStop {
 public:
  ForcedStop(const Interruptions& interruptions, const Scratch& scratch);

 private:
  std::jthread thread_;
};

}  // namespace freezeframe::bench
