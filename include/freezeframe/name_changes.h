// What a writer with an old catalogue must know of the changes since. A dataset's groups have a
// copy, so that its writers can go on while the directory is out of reach.
#pragma once

#include <cstdint>
#include <vector>

#include "freezeframe/ids.h"

namespace freezeframe {

// Each version is the dataset's `settings_version` at the change.
struct NameChanges {
  // A name that a sensor once had has been given to another.
  struct Passed {
    SensorId former{};
    std::uint64_t name_mark = 0;
    std::uint64_t version = 0;
  };

  std::vector<Passed> passed;          // The latest few, oldest first.
  std::uint64_t unlisted_version = 0;  // Of the last that is no longer among them.
  std::uint64_t retired_version = 0;   // Of the last retirement of a sensor.
};

}  // namespace freezeframe
