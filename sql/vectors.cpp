#include "vectors.h"

#include "base/bytes.h"

namespace freezeframe::sql {

using tables::ColumnType;

duckdb_type sql_type_of(ColumnType type) {
  switch (type) {
    case ColumnType::float32:
      return DUCKDB_TYPE_FLOAT;
    case ColumnType::float64:
      return DUCKDB_TYPE_DOUBLE;
    case ColumnType::int16:
      return DUCKDB_TYPE_SMALLINT;
    case ColumnType::int32:
      return DUCKDB_TYPE_INTEGER;
    case ColumnType::int64:
      return DUCKDB_TYPE_BIGINT;
    case ColumnType::uint16:
      return DUCKDB_TYPE_USMALLINT;
    case ColumnType::uint32:
      return DUCKDB_TYPE_UINTEGER;
    case ColumnType::boolean:
      return DUCKDB_TYPE_BOOLEAN;
    case ColumnType::instant:
      return DUCKDB_TYPE_TIMESTAMP_NS;
    case ColumnType::blob:
      return DUCKDB_TYPE_BLOB;
    default:
      return DUCKDB_TYPE_VARCHAR;
  }
}

void VectorFiller::fill_labels(duckdb_vector vector, const tables::ColumnSpec& spec,
                               ByteSpan codes) {
  ++vectors_filled_;
  labels_.resize(spec.labels.size());
  auto* strings = static_cast<duckdb_string_t*>(duckdb_vector_get_data(vector));
  for (std::size_t row = 0; row < codes.size() / sizeof(std::uint32_t); ++row) {
    const auto code = load<std::uint32_t>(&codes[row * sizeof(std::uint32_t)]);
    Label& label = labels_[code];
    if (label.good_through < vectors_filled_) {
      const std::string& text = spec.labels[code];
      duckdb_vector_assign_string_element_len(vector, row, text.data(), text.size());
      label = {strings[row], duckdb_string_is_inlined(strings[row]) ? UINT64_MAX : vectors_filled_};
    }
    strings[row] = label.string;
  }
}

void VectorFiller::fill(duckdb_vector vector, const tables::ColumnSpec& spec,
                        const tables::ColumnData& column, std::size_t first, std::size_t count) {
  const ByteSpan values = column.values.span().subspan(first * spec.size, count * spec.size);
  if (spec.type == ColumnType::label) {
    fill_labels(vector, spec, values);
  } else if (spec.type == ColumnType::blob) {
    const auto* bytes = reinterpret_cast<const char*>(values.data());
    for (std::size_t row = 0; row < count; ++row)
      duckdb_vector_assign_string_element_len(vector, row, bytes + row * spec.size, spec.size);
  } else if (sql_type_of(spec.type) == DUCKDB_TYPE_VARCHAR) {
    std::string scratch;
    for (std::size_t row = 0; row < count; ++row) {
      const std::string_view text = text_at(spec, column, first + row, scratch);
      duckdb_vector_assign_string_element_len(vector, row, text.data(), text.size());
    }
  } else {
    std::memcpy(duckdb_vector_get_data(vector), values.data(), values.size());
  }
  if (!spec.nullable) return;
  duckdb_vector_ensure_validity_writable(vector);
  std::uint64_t* valid = duckdb_vector_get_validity(vector);
  for (std::size_t row = 0; row < count; ++row)
    valid[row / 64] &= ~(std::uint64_t{column.missing.span()[first + row]} << (row % 64));
}

}  // namespace freezeframe::sql
