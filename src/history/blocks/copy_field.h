// Between a channel's column and the rows of its records.
#pragma once

#include "history/blocks/column.h"

namespace freezeframe::storage {

// Copies `count` values of one field, which lie so many bytes apart on either side.
inline void copy_field(const Field& field, std::size_t count, const std::uint8_t* from,
                       std::size_t from_stride, std::uint8_t* to, std::size_t to_stride) {
  if (from_stride == field.size && to_stride == field.size) {
    std::copy_n(from, count * field.size, to);
    return;
  }
  for (std::size_t i = 0; is_bytes(field.type) && i < count; ++i) {
    std::copy_n(from + i * from_stride, field.size, to + i * to_stride);
  }
  with_bits_of(field, [=]<class Bits>(Bits) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < count; ++i) {
      store(to + i * to_stride, load<Bits>(from + i * from_stride));
    }
  });
}

}  // namespace freezeframe::storage
