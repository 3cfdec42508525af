// Whatever writes to the cluster during a seeded run.
#pragma once

#include <functional>
#include <string>

#include "reader/placement.h"

namespace freezeframe::sim {

class Workload {
 public:
  virtual ~Workload() = default;

  // Gives a function that names what has yet to happen, counting from now; empty once all has.
  virtual std::function<std::string()> expect_progress() = 0;

  // Once the faults are over and progress is made: the checks that need hindsight, and the end of
  // those that the rest of the run would upset.
  virtual void review() {}

  // The longest that its own traffic may hold the frontier, if that is known.
  virtual std::optional<Duration> stall_max() const { return std::nullopt; }

  // Tells a reader where sensors were at first. It must find out for itself if they have moved.
  virtual void place_sensors(reads::Placement& /*placement*/) const {}

  // The catalogue, if it gives each change of class an instant.
  virtual const Dataset* dated_classes() const { return nullptr; }
};

}  // namespace freezeframe::sim
