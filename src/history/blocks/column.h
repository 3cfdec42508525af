// Compression of one column of one sensor: each value's distance from a prediction, in as few bits
// as the largest of its frame needs. A row can be reached without the rows after it.
#pragma once

#include "wire/narrow_column.h"

namespace freezeframe::storage {

// Calls `use` with a zero of the unsigned type that holds the field, unless it is a blob or text.
template <class Use>
void with_bits_of(const Field& field, Use use) {
  if (!is_bytes(field.type)) with_width(field.size, use);
}

// A column of a run. Most are lines, whose entries are never written out.
struct Column {
  std::uint64_t first = 0;
  std::uint64_t step = 0;
  std::vector<std::uint64_t> entries;  // If there are any, the two above mean nothing.

  bool is_line() const { return entries.empty(); }
  bool is_constant() const { return is_line() && step == 0; }
  std::uint64_t operator[](std::size_t row) const {
    return is_line() ? first + row * step : entries[row];
  }
};

constexpr std::size_t varint_size_max = 10;

// Returns the end of what it wrote.
inline std::uint8_t* put_varint(std::uint8_t* to, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) *to++ = value | 0x80;
  *to = value;
  return to + 1;
}
std::uint64_t next_varint(codec::Reader& in);

// Passes over a column of `count` values, and decodes those from `first` on that fit `into`, each
// in its own place. Safe on any bytes; afterwards `in` says whether they were enough.
void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint64_t> into,
                std::size_t first = 0);
void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint32_t> into,
                std::size_t first = 0);

// The same for all of them. A line stays one.
void get_packed(codec::Reader& in, std::size_t count, Column& into);

}  // namespace freezeframe::storage
