// The one encoding of a table of records, on the wire and on disk. docs/formats.md has the bytes.
//
// It is canonical: equal records in equal order give equal bytes, however the table was built.
#pragma once

#include "base/codec.h"

namespace freezeframe {

// The most records in one encoded table. Only a picture, with one for each sensor, may have more.
constexpr std::size_t table_records_max = 1 << 22;

// Appends the encoding to `out`.
void encode_records(const Records& records, Bytes& out);
Bytes encoded(const Records& records);

// Of the one table that these would make, end to end.
Bytes encoded(std::span<const Records* const> tables);

// Replaces the contents of `records`, reusing its memory. Safe on any bytes.
Result<> decode_records(ByteSpan bytes, Records& records);

void put_layout(Bytes& out, const Layout& layout);
bool get_layout(codec::Reader& in, Layout& layout);  // False if it is malformed.

}  // namespace freezeframe
