// The FlatBuffers that head the messages of an Arrow stream.
#pragma once

#include "tables/columns.h"

namespace freezeframe::tables {

// Arrow's FieldNode, which is a length and a count of nulls; or its Buffer, an offset and a length.
struct NumberPair {
  std::uint64_t first = 0;
  std::uint64_t second = 0;
};

struct BodyLayout {
  std::size_t rows = 0;
  std::vector<NumberPair> nodes;
  std::vector<NumberPair> buffers;
  std::size_t size = 0;
};

// The id of a column's dictionary is its place.
Bytes schema_head(std::span<const ColumnSpec> specs);
Bytes dictionary_head(std::size_t id, const BodyLayout& body);
Bytes batch_head(const BodyLayout& body);

}  // namespace freezeframe::tables
