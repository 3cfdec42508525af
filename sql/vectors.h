// Copies columns into DuckDB's vectors.
#pragma once

#include "duckdb_api.h"
#include "tables/columns.h"

namespace freezeframe::sql {

duckdb_type sql_type_of(tables::ColumnType type);

// For one column and one thread.
class VectorFiller {
 public:
  void fill(duckdb_vector vector, const tables::ColumnSpec& spec, const tables::ColumnData& column,
            std::size_t first, std::size_t count);

 private:
  // A long string points into its vector's own memory, so it is good only for that vector.
  struct Label {
    duckdb_string_t string{};
    std::uint64_t good_through = 0;
  };

  void fill_labels(duckdb_vector vector, const tables::ColumnSpec& spec, ByteSpan codes);

  std::vector<Label> labels_;
  std::uint64_t vectors_filled_ = 0;
};

}  // namespace freezeframe::sql
