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

  // Tells a reader where sensors were at first. It must find out for itself if they have moved.
  virtual void place_sensors(reads::Placement& /*placement*/) const {}
};

}  // namespace freezeframe::sim
