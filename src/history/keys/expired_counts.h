// How far each count had got at the horizon, for sensors that have several. The picture there shows
// it only for the count of the sensor's latest record.
#pragma once

#include "history/checkpoint.h"
#include "history/tree.h"

namespace freezeframe::storage {

struct Expiry {
  Tree tree;  // Of the old base.
  const SensorTails& tails;
  Instant horizon;
  const Checkpoint& next;                // The new base's.
  const std::vector<BatchRef>& batches;  // Those of the log that have records up to the new base.
};

// It blocks. A count is left out if it cannot be found out, as after damage.
ExpiredCounts counts_after(Expiry expiry, BatchReader& reader);

}  // namespace freezeframe::storage
