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

void put_varint(Bytes& out, std::uint64_t value);
std::uint64_t next_varint(codec::Reader& in);

// Appends at least one value to `out`, and overwrites `values` in doing so.
void put_packed(Bytes& out, std::span<std::uint64_t> values);

// Passes over a column of `count` values, and decodes as many of the first as fit `into`. Safe on
// any bytes; afterwards `in` says whether they were enough.
void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint64_t> into);

}  // namespace freezeframe::storage
