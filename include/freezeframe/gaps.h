// Where the final view lacks a sensor's records.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

// Both ends are cut to the span that was asked for.
struct Gap {
  SensorId sensor{};
  Instant from;                    // The last record before it, or a silent gateway's later seal.
  Instant to;                      // The first record after it, or the gateway's return.
  std::uint64_t late_records = 0;  // That the view with late records has in it, so far.
  // It follows from the saved records and the sensor's rate alone, so it will always be reported.
  bool final = true;
  bool operator==(const Gap&) const = default;
};

// For a caller that only wants to know, quickly, whether there are any.
struct GapEffort {
  bool counts_late = true;         // Otherwise `late_records` is only a lower bound.
  std::optional<Duration> budget;  // Once it has passed, the search fails as `overloaded`.
  // Goes by the rates and retirements of this catalogue, in place of the read's own.
  std::shared_ptr<const Dataset> rates_of;
  // Begins a silence at its gateway's last seal even if records follow that, and counts `future`
  // records, as releases up to 0.4.0 did. Off, since it is only for checking what those listed
  // (journal/bugs/a-gap-held-saved-records.md).
  bool as_of_0_4 = false;
  bool accepts_doubt = false;  // Otherwise gaps that would be `in_doubt` fail as `expired`.
};

struct Gaps {
  std::vector<Gap> gaps;                   // In order of time.
  std::shared_ptr<const Dataset> dataset;  // It names their sensors as of the span's end.
  // A silence of a gateway is no longer known, so those of sensors with no rate may be wrong.
  bool in_doubt = false;
};

}  // namespace freezeframe
