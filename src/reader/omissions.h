// The retired sensors that pictures leave out, so that names written by mistake do not slow every
// picture for ever.
#pragma once

#include <mutex>

#include "reader/choice.h"

namespace freezeframe::reads {

// Keeps its latest result. Any thread may call it.
class Omissions {
 public:
  // For a picture of all sensors. The sensors of each one have had the same groups.
  std::vector<Omission> at(const DatasetPtr& latest, Instant at);

 private:
  void work_out(Instant at);

  std::mutex mutex_;
  DatasetPtr latest_;
  Instant from_;  // They are right for the instants in (from_, to_].
  Instant to_;
  std::vector<Omission> omissions_;
};

}  // namespace freezeframe::reads
