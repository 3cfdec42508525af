// The other way to store a long run's values: differences, split into planes of bytes, then zstd.
// It finds repeats that packing cannot, such as scaled integers, but must be decoded whole.
#pragma once

#include "freezeframe/error.h"
#include "freezeframe/records.h"

namespace freezeframe::storage {

// `columns` has all the values of the first channel, then those of the second, and so on.
Bytes compress_values(ByteSpan columns, const Layout& layout, std::size_t count);

// Gives those columns back. Safe on any bytes.
Result<Bytes> expand_values(ByteSpan compressed, const Layout& layout, std::size_t count);

}  // namespace freezeframe::storage
