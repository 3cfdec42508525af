// The entries of one section of the log that are no repeats, decoded and in the order of a range.
#pragma once

#include "history/late/late_entries.h"

namespace freezeframe::storage {

class FirstEntries {
 public:
  explicit FirstEntries(const LateEntries& entries);

  const LateEntries& all() const { return entries_; }

  // The latest by `at` of each of these sensors that the view shows at that revision.
  Records latest(Instant at, const std::vector<SensorId>& sensors, Instant revision) const;

  std::size_t bytes() const;

 private:
  LateEntries entries_;
};

}  // namespace freezeframe::storage
