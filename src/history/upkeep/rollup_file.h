// The files of rollups: totals of each sensor that outlive its records. A leaf has a row for each
// step of the clock's grid, and a file above leaves has one for each child.
#pragma once

#include <map>

#include "freezeframe/integer_bounds.h"
#include "history/blocks/tree_file.h"
#include "wire/aggregate.h"

namespace freezeframe::storage {

// A node knows no units. So a channel that could be an angle is also added up as one, in each unit.
struct RollupCell {
  Aggregate totals;  // Its `direction` is in radians.
  std::optional<Direction> in_degrees;
  IntegerBounds integers;  // Of an int64.

  // The values lie end to end.
  void add(const Field& field, const std::uint8_t* values, std::size_t count);
  void merge(const RollupCell& other);

  // Empty if the values are too large to have been taken for such angles.
  const std::optional<Direction>& direction_in(AngleUnit unit) const {
    return unit == AngleUnit::degrees ? in_degrees : totals.direction;
  }
};

// For each uint16 channel of a layout, whether it would be bad if it were a quality word.
using BadWords = std::vector<bool>;

// Records that are partly bad in the same words. A node does not know which values those cover.
struct PartlyBad {
  std::uint64_t records = 0;
  std::vector<RollupCell> cells;

  bool is_bad_in(std::size_t word) const;
};

// One sensor's records of one layout that are stamped in (from, to].
struct RollupRow {
  Instant from;
  Instant to;
  std::shared_ptr<const Layout> layout;
  std::uint64_t bad = 0;
  std::vector<RollupCell> cells;             // Of the records that are not `bad`.
  std::map<BadWords, PartlyBad> partly_bad;  // Of some that are.

  PartlyBad& part_for(const BadWords& words);

  // Each must have its layout.
  void add(const Record& record);
  void merge(const RollupRow& other);
};

// Sensors come in order, and each has some rows, in order of time.
void put_rollup_band(TreeFileWriter& file, SensorId sensor, const std::vector<RollupRow>& rows);

// Blocks. It is empty if the file has no such band, and valid until the file's next read.
Result<ByteSpan> read_band(TreeFile& file, SensorId band);

// Blocks. It is empty if the file has nothing of that sensor.
Result<std::vector<RollupRow>> read_rollup_rows(TreeFile& file, SensorId sensor);

// Safe on any bytes. `from` is the file's.
Result<std::vector<RollupRow>> decode_rollup_rows(ByteSpan band, Instant from);

}  // namespace freezeframe::storage
