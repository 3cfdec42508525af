// What is said beside an answer whose `of` is NaN because the other sensor times its reports a
// little later. Two makes of PMU do so when one cuts its microseconds and the other rounds them.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct PairingNotice {
  std::vector<std::string> sensors;  // Those with a record that found no report of the other.
  std::string other;                 // The first such sensor that an `of` names.

  // A sentence for people. Empty if there is nothing to say.
  std::string text() const;
};

// For the picture at one instant, or for the span between two. Rounding repeats, so it looks only
// at the other sensor's last few reports. It never fails, and asks nothing unless there is an `of`.
PairingNotice find_pairing_notice(Reader& reader, std::span<const Instant> instants,
                                  const ReadOptions& options,
                                  std::span<const std::string> conditions);

}  // namespace freezeframe
