// The roots, or the stretches of the log, that a page covers, each with its bounds if it has any.
// Bounds that are missing are worked out here, side by side, and kept for later reads.
#pragma once

#include "history/reading/sources.h"

namespace freezeframe::storage {

struct BoundedRoot {
  FileRef file;
  std::shared_ptr<const Bounds> bounds;  // None are made for a few sensors of many.
};

// Those that overlap (after, through], oldest first.
Result<std::vector<BoundedRoot>> bounded_roots(Sources& sources, Instant after, Instant through,
                                               const Selection& sensors);

// Each share of a read opens the files for itself, so a short read is worth sharing out only if it
// has many sensors.
std::size_t sensors_in_a_share(const Base& base, Instant after, Instant through);

struct BoundedBatches {
  std::vector<BatchRef> batches;
  std::shared_ptr<const Bounds> bounds;  // Of these and perhaps more. The newest batches have none.
};

// All the batches of the sources, by section, in order of least stamp.
Result<std::vector<BoundedBatches>> bounded_batches(Sources& sources);

}  // namespace freezeframe::storage
