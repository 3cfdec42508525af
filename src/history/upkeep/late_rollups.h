// Rollups of the late log. An entry expires once both its base time and its logging stamp have, so
// it is rolled up in the leaf that has the later of the two, however old its own step is.
#pragma once

#include <set>

#include "history/late/late_file.h"
#include "history/upkeep/rolled_up_keys.h"
#include "history/upkeep/rollup_file.h"

namespace freezeframe::storage {

// In a leaf, the entries of one sensor and step. Above that, all the sensor's entries in one child.
struct LateRollup {
  RollupRow totals;  // Its span has their base times.
  Hold file;         // The span of that leaf or child.
  TimeSpan logged;
  // Not if it has a row that a file added, which may yet give way to a record, or an entry that may
  // be a repeat.
  bool is_exact = true;

  void merge(const LateRollup& other);
};

std::set<SensorId> sensors_with_late_rollups(const TreeFile& file);

// These block.

Result<std::vector<LateRollup>> read_late_rollups(TreeFile& file, SensorId sensor);

// Call it after the bands of final records.
Result<> put_late_bands_above(Tree& tree, std::span<const FileRef> children,
                              std::span<TreeFile> files, TreeFileWriter& parent);

// For the leaves of one step. Each call blocks.
class LateLeaves {
 public:
  // An earlier rollup that cannot be read fails the step only if it `awaits_files`. Otherwise the
  // entries that it could show to be repeats are not exact.
  LateLeaves(Tree& tree, Duration every, bool awaits_files, std::span<const FileRef> beyond_repair)
      : tree_(tree), every_(every), awaits_files_(awaits_files), beyond_repair_(beyond_repair) {}

  // Whether a file that is beyond repair may have had entries for the spans that were looked at.
  bool has_left_out() const { return has_left_out_; }

  // It names such a rollup, if there was one.
  const Tree& earlier() const { return earlier_; }

  // The first instant of the span at which an entry is to be rolled up, or else plus infinity.
  Result<Instant> find_first(Hold span);

  // For the leaf that has that instant, or an earlier one. Gives how many entries it had.
  Result<std::uint64_t> put_bands(TreeFileWriter& leaf);

 private:
  using Take = std::function<Result<>(const LateEntries&, std::span<const std::uint32_t> rows)>;

  struct Found {
    Instant first = end_of_time;
    std::uint64_t cells_max = 0;
  };

  Result<> for_each_due(Hold span, const Selection& sensors, const Take& take);
  Result<std::uint64_t> put_bands(const Selection& sensors, TreeFileWriter& leaf, KeyBands& keys);

  Tree& tree_;
  const Duration every_;
  const bool awaits_files_;
  const std::span<const FileRef> beyond_repair_;
  bool has_left_out_ = false;
  Tree earlier_ = tree_;
  RolledUpKeys rolled_up_{earlier_};
  FileCache<LateDetails> details_;
  std::map<SensorId, Found> found_;
};

}  // namespace freezeframe::storage
