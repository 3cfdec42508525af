// Checks the blocks, indexes, rollups and late log that a cut leaves in the tier.
#pragma once

#include "freezeframe/catalog.h"
#include "tier/restore_points.h"

namespace freezeframe::backup {

// A year's objects take days to read, and a restore must not wait for that.
struct Effort {
  std::uint64_t bytes = UINT64_MAX;  // Past this, it reads only each file's table of contents.
  Uptime until = never;

  static Effort brief(std::size_t cuts = 1);  // The share of one of so many.
};

struct Checked {
  std::uint64_t bytes = 0;
  bool saw_every_byte = true;
};

// Blocks. Fails as `damaged` with the key of an object that is damaged or missing.
Result<Checked> check_objects(ObjectStore& store, const tier::Branch& branch,
                              const Dataset& dataset, const tier::Cut& cut, const Effort& effort);

}  // namespace freezeframe::backup
