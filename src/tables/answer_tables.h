// The answers that are not records, as columns. They have those of their commands.
#pragma once

#include <optional>

#include "freezeframe/ranking.h"
#include "tables/columns.h"

namespace freezeframe::tables {

inline void add_cell(ColumnData& column, std::string_view text) { column.push_text(text); }
inline void add_cell(ColumnData& column, const std::string& text) { column.push_text(text); }

template <class T>
void add_cell(ColumnData& column, const T& value) {
  column.values.push(value);
}

template <class T>
void add_cell(ColumnData& column, const std::optional<T>& value) {
  add_cell(column, value.value_or(T()));
  column.missing.push(!value);
}

// Each cell must have just the type of its column, and be optional if that is nullable.
template <class... Cell>
void add_row(Rows& rows, const Cell&... cells) {
  ColumnData* column = rows.columns.data();
  (add_cell(*column++, cells), ...);
  ++rows.count;
}

std::vector<ColumnSpec> summary_columns();
void add_rows(Rows& rows, const Summary& summary);

std::vector<ColumnSpec> event_columns();
void add_rows(Rows& rows, std::span<const Event> events);

std::vector<ColumnSpec> gap_columns(bool counts_late);
void add_rows(Rows& rows, const Gaps& gaps);

std::vector<ColumnSpec> ranking_columns();
void add_rows(Rows& rows, const std::vector<Deviation>& ranking);

}  // namespace freezeframe::tables
