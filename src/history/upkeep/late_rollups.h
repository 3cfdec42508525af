// Rollups of the late log. An entry expires once both its base time and its logging stamp have, so
// it is rolled up in the leaf that has the later of the two, however old its own step is.
//
// A sensor's rows are in two further bands, under ids that no sensor has. So release 0.8.0 can read
// such a file, and sees only its final records.
#pragma once

#include <set>

#include "history/late/late_file.h"
#include "history/upkeep/rollup_file.h"

namespace freezeframe::storage {

// In a leaf, the entries of one sensor and step. Above that, all the sensor's entries in one child.
struct LateRollup {
  RollupRow totals;  // Its span has their base times.
  Hold file;         // The span of that leaf or child.
  TimeSpan logged;
  // A row from a file may give way to a record, which totals cannot follow.
  bool is_exact = true;

  void merge(const LateRollup& other);
};

constexpr std::uint32_t first_late_band = 1U << 31;

std::set<SensorId> sensors_with_late_rollups(const TreeFile& file);

// These block.

Result<std::vector<LateRollup>> read_late_rollups(TreeFile& file, SensorId sensor);

// Call it after the bands of final records.
Result<> put_late_bands_above(Tree& tree, std::span<const FileRef> children,
                              std::span<TreeFile> files, TreeFileWriter& parent);

// For the leaves of one step. Each call blocks.
class LateLeaves {
 public:
  LateLeaves(Tree& tree, Duration every) : tree_(tree), every_(every) {}

  // The first instant of the span at which an entry is to be rolled up, or else plus infinity.
  Result<Instant> find_first(Hold span);

  // For the leaf that has that instant, or an earlier one. Gives how many entries it had.
  Result<std::uint64_t> put_bands(TreeFileWriter& leaf);

 private:
  using Take = std::function<void(const LateEntries&, std::size_t row, Instant due)>;

  struct Found {
    Instant first = end_of_time;
    std::uint64_t cells_max = 0;
  };

  Result<> for_each_due(Hold span, const Selection& sensors, const Take& take);
  Result<std::uint64_t> put_bands(const Selection& sensors, TreeFileWriter& leaf);

  Tree& tree_;
  const Duration every_;
  FileCache<LateDetails> details_;
  std::map<SensorId, Found> found_;
};

}  // namespace freezeframe::storage
