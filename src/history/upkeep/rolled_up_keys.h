// The keys of the late log's entries that have been rolled up. A key may be logged again after its
// first entry has expired, and only these then show that the new entry is a repeat.
//
// A leaf has a band of each sensor's keys. Every file also has one band of spans that cover all the
// keys beneath it. A sensor's keys mostly rise, so a look-up seldom reads more than those.
#pragma once

#include <map>

#include "history/late/late_entries.h"
#include "history/tree.h"

namespace freezeframe::storage {

// The bands of the late log follow those of the final records, under ids that no sensor has.
constexpr std::uint32_t first_late_band = 1U << 31;

enum class LateBand : std::uint32_t { totals, facts, keys, count };

inline SensorId band_of(SensorId sensor, LateBand kind) {
  return SensorId{first_late_band + raw(LateBand::count) * raw(sensor) + raw(kind)};
}

// Writes the keys of one file.
class KeyBands {
 public:
  // Sensors come in order. Their runs may come in any.
  void put_band(TreeFileWriter& leaf, KeyRuns keys);

  // Blocks.
  Result<> cover(TreeFile& child);

  // It is the file's last band.
  void put_spans(TreeFileWriter& file);

 private:
  std::vector<KeySpan> spans_;
};

// Safe on any bytes. Those of the keys, which are one sensor's and sorted, that the band has.
Result<std::vector<Key>> find_in_band(ByteSpan band, std::span<const Key> keys);

// For one job. Every call blocks.
class RolledUpKeys {
 public:
  // Only the files that it has now count, and not those that the job adds.
  explicit RolledUpKeys(Tree& tree) : tree_(tree) {}

  // Those of the rows that repeat no entry which has been rolled up.
  Result<std::vector<std::uint32_t>> without_repeats(const LateEntries& entries,
                                                     std::span<const std::uint32_t> rows);

 private:
  struct Known {
    std::vector<KeySpan> spans;
    std::vector<FileRef> children;
  };

  Result<> find(const FileRef& ref, std::span<const Key> keys, std::vector<Key>& found);

  Tree& tree_;
  std::map<FileName, Known> known_;
};

}  // namespace freezeframe::storage
