// Counts one sensor's records in each window of a summary, for a report of data quality.
#pragma once

#include "history/blocks/index.h"
#include "history/upkeep/rollup_file.h"
#include "wire/query.h"

namespace freezeframe::storage {

// Records, totals and rollups may come in any order.
class WindowCounter {
 public:
  WindowCounter(std::uint32_t windows, Duration step_max)
      : windows_(windows), step_max_(step_max) {}

  // Rows [from, to).
  void add(std::uint32_t window, const Records& records, std::size_t from, std::size_t to);
  void add(std::uint32_t window, const RunColumns& run, std::size_t from, std::size_t to);
  void add(std::uint32_t window, const SensorTotals& totals);
  void add(std::uint32_t window, const RollupRow& rollup);

  void add_late(std::uint32_t window, const Records& records, std::size_t from, std::size_t to);
  void add_late(std::uint32_t window, const RollupRow& rollup);

  WindowCounts finish(std::uint32_t window);

 private:
  struct Window {
    WindowCounts counts;
    // Joined only where no gap lies between, since records that fill a gap may be yet to come.
    std::vector<Coverage> pieces;
  };

  void cover(std::uint32_t window, const Coverage& piece);

  std::vector<Window> windows_;
  Duration step_max_;
};

}  // namespace freezeframe::storage
