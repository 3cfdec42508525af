// Where the final view lacks a sensor's records.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

// Both ends are cut to the span that was asked for.
struct Gap {
  SensorId sensor{};
  Instant from;                    // The last record before it, or a silent gateway's later seal.
  Instant to;                      // The first record after it, or the gateway's return.
  std::uint64_t late_records = 0;  // Zero unless the read is with late records.
  // It follows from the saved records and the sensor's rate alone, so it will always be reported.
  bool final = true;
  bool operator==(const Gap&) const = default;
};

// For notices, and for checking bundles. Only the defaults give an answer that never changes.
struct GapEffort {
  enum class LateLog : std::uint8_t {
    by_options,  // It is read only with late records, and at the read's revision.
    glance,      // It shows only which sensors have late records before their first saved one.
    whole,       // All its entries so far are counted, as releases up to 0.8.0 did.
  };

  LateLog late_log = LateLog::by_options;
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
  bool counts_late = false;  // Otherwise `late_records` is no part of the answer.
};

}  // namespace freezeframe
