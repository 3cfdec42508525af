// The other way to store a long run's values: differences, split into planes of bytes, then zstd.
// It finds repeats that packing cannot, such as scaled integers, but must be decoded whole.
#pragma once

#include "freezeframe/error.h"
#include "freezeframe/records.h"

namespace freezeframe::storage {

// These rows have one layout.
Bytes compress_values(const Records& records, std::span<const std::uint32_t> rows);

// Gives the values of `count` records, one after another. Safe on any bytes.
Result<Bytes> expand_values(ByteSpan compressed, const Layout& layout, std::size_t count);

}  // namespace freezeframe::storage
