// The entries of one section of the log that are no repeats, decoded and by sensor.
#pragma once

#include "history/late_entries.h"

namespace freezeframe::storage {

class FirstEntries {
 public:
  explicit FirstEntries(const LateEntries& entries);

  const LateEntries& all() const { return entries_; }

  // The latest by `at` of each of these sensors that the view shows at that revision.
  Records latest(Instant at, const std::vector<SensorId>& sensors, Instant revision) const;

  std::size_t bytes() const;

 private:
  LateEntries entries_;  // By sensor, and then by rank.
  std::vector<SensorId> sensors_;
  std::vector<std::uint32_t> ends_;  // Of each one's rows.
};

}  // namespace freezeframe::storage
