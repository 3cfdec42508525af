// Compression of one column of one sensor: each value's distance from a prediction, in as few bits
// as the largest of its frame needs. A row can be reached without the rows after it.
#pragma once

#include "base/codec.h"

namespace freezeframe::storage {

// Calls `use` with a zero of the unsigned type that holds the field, unless it is a blob or text.
template <class Use>
void with_bits_of(const Field& field, Use use) {
  if (is_bytes(field.type)) return;
  if (field.size == 1) use(std::uint8_t{});
  if (field.size == 2) use(std::uint16_t{});
  if (field.size == 4) use(std::uint32_t{});
  if (field.size == 8) use(std::uint64_t{});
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

// The room that packing so many values needs, which is more than it may take.
constexpr std::size_t packing_room(std::size_t count) { return 9 * count + 192; }

// This and `ColumnPacker::put` return the end of what they wrote.
std::uint8_t* put_varint(std::uint8_t* to, std::uint64_t value);
std::uint64_t next_varint(codec::Reader& in);

// Holds working memory, so reuse one. The bytes depend only on the values, of which there must be
// at least one, and not on the form in which they are given.
class ColumnPacker {
 public:
  std::uint8_t* put(std::uint8_t* to, const Column& column, std::size_t count);

  // The values of a field that is a number, end to end.
  std::uint8_t* put(std::uint8_t* to, const Field& field, const std::uint8_t* values,
                    std::size_t count);

 private:
  Bytes levels_;
};

// Passes over a column of `count` values, and decodes those from `first` on that fit `into`, each
// in its own place. Safe on any bytes; afterwards `in` says whether they were enough.
void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint64_t> into,
                std::size_t first = 0);
void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint32_t> into,
                std::size_t first = 0);

// The same for all of them. A line stays one.
void get_packed(codec::Reader& in, std::size_t count, Column& into);

}  // namespace freezeframe::storage
