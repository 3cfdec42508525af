// Puts rows in order by a column of numbers, in time that grows only with their count.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace freezeframe::storage {

// Holds working memory, so reuse one.
class RadixOrder {
 public:
  // Starts with that many rows, as they lie.
  void reset(std::size_t count);

  // It is stable, so the last sort decides first. `numbers` has one for each row, as they lie.
  void sort_by(std::span<const std::int64_t> numbers);

  std::vector<std::uint32_t>& rows() { return rows_; }

 private:
  void sort_items(unsigned first_bit, unsigned bits);

  std::vector<std::uint32_t> rows_;
  std::vector<std::uint64_t> items_;  // Some bits of a row's number, above the row.
  std::vector<std::uint64_t> spare_;
};

}  // namespace freezeframe::storage
