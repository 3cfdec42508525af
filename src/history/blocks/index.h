// An index: each sensor's totals in each child, and, if those are blocks, where its records lie.
#pragma once

#include "history/reading/caches.h"
#include "history/tree.h"

namespace freezeframe::storage {

class BlockTotals;

// Adjacent tiles of one band. With this, one sensor is read without the block's table of contents,
// which is several times larger than its records.
struct Strip {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint64_t checksum = 0;
  TimeSpan stamps;  // Of the sensor's records.
};

// When a sensor's records lie, and how far apart at most.
struct Coverage {
  TimeSpan stamps;
  Duration longest_step{};

  void extend(const Coverage& later) {
    longest_step = std::max(longest_step, later.longest_step);
    if (stamps.least <= stamps.greatest)
      longest_step = std::max(longest_step, later.stamps.least - stamps.greatest);
    stamps.cover(later.stamps);
  }
};

// What one sensor has in one child of an index, or in one strip of it.
struct SensorTotals {
  std::uint32_t child = 0;
  SensorId sensor{};
  Layout layout;
  Key least_key;
  Key greatest_key;
  // An index knows no units, so each channel that could be in radians has a `direction`.
  std::vector<Aggregate> channels;
  // Absent if the child is an index, or has the sensor in two layouts; and in early indexes.
  std::optional<Strip> strip;
  // The records with bad data, which `channels` leave out. Absent in early indexes, and in those
  // built on them: there `channels` may include such records.
  std::optional<std::uint64_t> bad;
  std::optional<Coverage> coverage;  // Absent in early indexes, and in those built on them.
};

// Whether so few sensors are selected that looking each up in an index saves time.
inline bool is_narrow(const Selection& selection) { return selection && selection->size() <= 16; }

bool have_strips(const std::vector<SensorTotals>& all);

// Calls `visit(first, last)` for each stretch of rows within [first, last) that have no bad data.
// Returns how many rows have.
template <class Table, class Visit>
std::size_t for_each_good_stretch(const Table& records, std::size_t first, std::size_t last,
                                  Visit visit) {
  const auto is_bad = [&](std::size_t row) { return (records.flags[row] & flag::bad_data) != 0; };
  if constexpr (std::is_same_v<Table, RunColumns>) {
    if (first < last && records.flags.is_constant() && !is_bad(first)) {
      visit(first, last);
      return 0;
    }
  }
  std::size_t bad = 0;
  for (std::size_t end = first; first < last; first = end) {
    while (end < last && !is_bad(end)) ++end;
    if (end > first) visit(first, end);
    for (; end < last && is_bad(end); ++end) ++bad;
  }
  return bad;
}

// All that follows blocks.

// The totals of the selected sensors: by sensor, then by child; or the other way round.
Result<std::vector<SensorTotals>> read_totals(TreeFile& index, const Selection& selection);
Result<std::vector<std::vector<SensorTotals>>> read_totals_by_child(TreeFile& index,
                                                                    const Selection& selection);

// A strip ends with the tile in which it reaches `strip_records`. A block whose totals are `known`
// is not decoded; the index has the same bytes either way.
Result<FileRef> write_index(Tree& tree, std::span<const FileRef> children,
                            std::size_t strip_records,
                            const FileCache<BlockTotals>* known = nullptr);

// Reads the strips that one index lists.
class StripReader {
 public:
  StripReader(Tree& tree, const std::vector<FileRef>& blocks)
      : tree_(tree), blocks_(blocks), files_(blocks.size()) {}

  // Starts to bring it from the disk.
  void expect(const SensorTotals& totals) { expect(totals.child, *totals.strip); }
  void expect(std::uint32_t child, const Strip& strip);

  // Gives the sensor's runs that have records of their own, as they are stored. Their `layout`
  // means nothing without their block.
  Result<> scan_stored(std::uint32_t child, const Strip& strip, SensorId sensor,
                       const std::function<Result<>(SensorRun&)>& take);

  // Appends the sensor's records that are stamped in (after, through].
  Result<> read(const SensorTotals& totals, Instant after, Instant through, Records& into);

 private:
  Result<File*> file_of(std::uint32_t child);

  Tree& tree_;
  const std::vector<FileRef>& blocks_;
  std::vector<std::shared_ptr<File>> files_;
  Bytes bytes_;
  RunCodec codec_;
};

}  // namespace freezeframe::storage
