// The checker's own reckoning of digests. docs/stored-formats.md defines them.
#pragma once

#include <map>

#include "bench/check/sensor_facts.h"
#include "bench/load/fleet_ids.h"
#include "freezeframe/reader.h"

namespace freezeframe::bench {

struct HashSum {
  __extension__ using Wide = unsigned __int128;

  std::uint64_t records = 0;
  Wide sum = 0;

  HashSum& operator+=(const HashSum& other) {
    records += other.records;
    sum += other.sum;
    return *this;
  }
  Digest digest() const;
};

// Sums of the stored records' hashes, by slots of their stamps.
class ExpectedDigests {
 public:
  using Slot = std::chrono::milliseconds;

  ExpectedDigests(const Fleet& fleet, const FleetIds& ids);

  HashSum hash(SensorIndex sensor, Number number, Lift lift);
  void add(SensorIndex sensor, Number number, Lift lift);

  // The last edge of a slot at or before `time`, and the sum of all that is stamped up to there.
  std::pair<Elapsed, HashSum> sum_up_to_about(Elapsed time) const;

  void merge_before(Elapsed time);

 private:
  const Fleet& fleet_;
  const FleetIds& ids_;
  std::vector<std::uint64_t> seeds_;  // For each class of sensor.
  Bytes bytes_;
  std::map<Elapsed, HashSum> slots_;  // By their last instants.
};

}  // namespace freezeframe::bench
