// When the sessions that a sensor's counts have forgotten began, so that their keys are not taken
// for expired before they are.
#pragma once

#include <optional>

#include "wire/counts.h"

namespace freezeframe::storage {

// Stored as it is.
struct Forgotten {
  struct Sessions {
    std::uint32_t least = 0;
    std::uint32_t greatest = 0;
    Instant first = beginning_of_time;  // Their stamps are within these.
    Instant last = beginning_of_time;
    bool in_turn = false;  // Each ended before the next began.
  };

  std::vector<Sessions> ranges;  // Rising.

  // Past a few ranges, two are joined, where that blurs the least of what is after `horizon`.
  void add(Sessions sessions, Instant horizon);

  // Whether a forgotten count of the session may have a record at or before `horizon`. `latest` is
  // the session of the sensor's last such record, if that is forgotten too.
  bool began_by(std::uint32_t session, Instant horizon, std::optional<std::uint32_t> latest) const;
};

}  // namespace freezeframe::storage
