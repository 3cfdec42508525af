// What is said beside an answer when a gateway has found that some of its values may be wrong.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct DoubtNotice {
  std::optional<std::vector<std::string>> sensors;  // Empty if they could not be found out.
  Error why_not;

  // A sentence for people. Empty if there is nothing to say.
  std::string text() const;
};

// For the picture at one instant, or for the span between two. It never fails: the answer matters
// more. It asks the cluster nothing unless the dataset has a span in doubt.
DoubtNotice find_doubt_notice(Reader& reader, std::span<const Instant> instants,
                              const ReadOptions& options);

// For these records, of the `sensors`. `latest` is the reader's catalogue.
DoubtNotice find_doubts_in(const Records& records, std::span<const SensorId> sensors,
                           const Dataset& latest);

// For the late log's records in (from, to]. Their span need not be final, so it asks no group.
DoubtNotice find_late_doubts(const Dataset& dataset, Instant from, Instant to,
                             const ReadOptions& options);

}  // namespace freezeframe
