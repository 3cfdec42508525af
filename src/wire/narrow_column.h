// A column of numbers, stored as its least value and each entry's distance from that, in the fewest
// of 0, 1, 2, 4 or 8 bytes. Sensors that report together share their time, count and flags, so most
// columns take no bytes at all.
#pragma once

#include <algorithm>
#include <limits>

#include "base/codec.h"

namespace freezeframe {

// Calls `use` with a value of the unsigned type that is `width` bytes wide, if there is one.
template <class Use>
void with_width(std::uint8_t width, Use use) {
  if (width == 1) use(std::uint8_t{});
  if (width == 2) use(std::uint16_t{});
  if (width == 4) use(std::uint32_t{});
  if (width == 8) use(std::uint64_t{});
}

// The column is some parts, end to end. `for_each_part(use)` calls `use(count, entry)` for each,
// and `entry(i)` gives an `Unsigned`.
template <class Unsigned, class ForEachPart>
void put_narrow_column(Bytes& out, std::uint8_t width_min, ForEachPart for_each_part) {
  using Signed = std::make_signed_t<Unsigned>;
  Signed least = std::numeric_limits<Signed>::max();
  Signed greatest = std::numeric_limits<Signed>::min();
  for_each_part([&](std::size_t count, auto entry) {
    for (std::size_t i = 0; i < count; ++i) {
      least = std::min(least, static_cast<Signed>(entry(i)));
      greatest = std::max(greatest, static_cast<Signed>(entry(i)));
    }
  });
  const auto base = static_cast<Unsigned>(least);
  const unsigned bytes = (std::bit_width(static_cast<Unsigned>(greatest) - base) + 7U) / 8;
  const auto width = static_cast<std::uint8_t>(bytes == 0 ? width_min : std::bit_ceil(bytes));
  codec::Writer writer(out);
  writer.put(width);
  writer.put(std::uint64_t{base});
  with_width(width, [&]<class Packed>(Packed) {
    for_each_part([&](std::size_t count, auto entry) {
      out.resize(out.size() + count * width);
      std::uint8_t* __restrict to = out.data() + out.size() - count * width;
      for (std::size_t i = 0; i < count; ++i) {
        store(to + i * sizeof(Packed), static_cast<Packed>(entry(i) - base));
      }
    });
  });
}

struct NarrowColumn {
  std::uint64_t base = 0;
  std::uint64_t mask = 0;
  const std::uint8_t* distances = nullptr;
  std::uint8_t width = 0;

  // False if it is malformed.
  bool get(codec::Reader& in, std::size_t count, std::size_t width_max) {
    in.get(width);
    in.get(base);
    distances = in.take(count * width).data();
    mask = width >= 8 ? UINT64_MAX : (std::uint64_t{1} << 8 * width) - 1;
    return in.ok() && width <= width_max && std::popcount(width) <= 1;
  }

  // It has no branch, but reads up to 8 bytes past the column.
  std::uint64_t operator[](std::size_t i) const {
    return base + (load<std::uint64_t>(distances + i * width) & mask);
  }
};

}  // namespace freezeframe
