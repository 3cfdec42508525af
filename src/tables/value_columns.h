// The columns of a RecordTable that hold the records' values.
#pragma once

#include <unordered_map>

#include "tables/record_table.h"

namespace freezeframe::tables {

class ValueColumns {
 public:
  virtual ~ValueColumns() = default;

  // `shapes` has one for each record, and `columns` is the first of those that it added.
  virtual void append(const PagePart& part, std::span<const std::uint32_t> shapes,
                      ColumnData* columns) const = 0;
};

class WideValues : public ValueColumns {
 public:
  // `values` has, for each channel of the shape, those of `count` records.
  virtual void append_run(std::uint32_t shape, std::span<const std::uint8_t* const> values,
                          std::size_t rows_before, std::size_t count,
                          ColumnData* columns) const = 0;
};

using Shapes = std::span<const std::shared_ptr<const Schema>>;

// Each adds its columns to `specs`.
std::unique_ptr<WideValues> wide_columns(Shapes shapes, std::vector<ColumnSpec>& specs);
std::unique_ptr<ValueColumns> long_columns(Shapes shapes, std::vector<ColumnSpec>& specs);

// Gives each distinct text one place among a column's labels.
class LabelSet {
 public:
  explicit LabelSet(ColumnSpec& spec) : labels_(spec.labels) {}

  std::uint32_t place_of(const std::string& text) {
    const auto [entry, fresh] = places_.try_emplace(text, labels_.size());
    if (fresh) labels_.push_back(text);
    return entry->second;
  }

 private:
  std::vector<std::string>& labels_;
  std::unordered_map<std::string, std::uint32_t> places_;
};

}  // namespace freezeframe::tables
