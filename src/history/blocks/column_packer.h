// Packs up to eight columns of a run at once, each in a lane of its own. So records are read as
// they lie, and choosing a predictor or a frame's width takes no step from one lane to another.
#pragma once

#include <array>
#include <tuple>

#include "history/blocks/column.h"

namespace freezeframe::storage {

// Unsigned numbers of 1, 2, 4 or 8 bytes, which lie `stride` bytes apart.
struct Strided {
  const std::uint8_t* first = nullptr;
  std::size_t stride = 0;
  std::size_t size = 0;
};

// So many bytes must be readable from the start of each record's numbers of four bytes.
constexpr std::size_t row_slack = 32;

// The room that packing so many values needs, which is more than it may take.
constexpr std::size_t packing_room(std::size_t count) { return 9 * count + 192; }

// This and `ColumnPacker::put` return the end of what they wrote.
std::uint8_t* put_line(std::uint8_t* to, std::uint64_t first, std::uint64_t step);

// Holds working memory, so reuse one. A column's bytes depend only on its values, and on whether
// any of the columns has 8 bytes. If none has, the arithmetic is modulo 2^32.
class ColumnPacker {
 public:
  static constexpr std::size_t columns_max = 8;

  ColumnPacker();
  explicit ColumnPacker(std::size_t lanes) : lanes_(lanes) {}  // As on a processor with so many.

  // Each has `count` values, and at least one.
  void pack(std::span<const Strided> columns, std::size_t count);

  // One of those that were last packed.
  std::uint8_t* put(std::uint8_t* to, std::size_t column) const;

  template <class Word>
  struct alignas(columns_max * sizeof(Word)) RowOf : std::array<Word, columns_max> {};
  using Row = RowOf<std::uint64_t>;
  template <class Word>
  struct Choice {
    std::vector<RowOf<Word>> rows;    // Values that did not lie side by side; or residuals.
    std::vector<RowOf<Word>> widths;  // Of each frame, under each predictor.
  };
  struct Work {
    Row first, step;   // Of the line through the first two values.
    Row off_line;      // Zero if all lie on it.
    Row least, shift;  // Each value is the least plus its level, shifted.
    Row leaders;
    std::array<Row, 2> leading_levels;
    std::tuple<Choice<std::uint32_t>, Choice<std::uint64_t>> choices;
    std::vector<Row> words;   // To write.
    std::vector<Row> widths;  // Of each frame.
    std::size_t count = 0;
    std::array<bool, columns_max> in_pairs{};  // A word has two residuals, and not one.
  };

 private:
  Work work_{};
  std::size_t lanes_;
};

}  // namespace freezeframe::storage
