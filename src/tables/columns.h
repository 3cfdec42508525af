// Answers as typed columns, which Arrow streams, Python and DuckDB are all made from.
#pragma once

#include <cstring>
#include <memory>
#include <string>

#include "freezeframe/records.h"

namespace freezeframe::tables {

enum class ColumnType : std::uint8_t {
  float32,
  float64,
  int16,
  int32,
  int64,
  uint16,
  uint32,
  boolean,      // A byte, which is 0 or 1.
  instant,      // Nanoseconds since 1970.
  label,        // The place of its text among the column's `labels`, in 32 bits.
  blob,         // Of the column's `size`.
  padded_text,  // Likewise, with zeros after it. It may not be sound UTF-8.
  text,         // Where it ends in the column's `texts`, in 32 bits.
};

ColumnType column_type_of(ChannelType type);

struct ColumnSpec {
  ColumnSpec(std::string its_name, ColumnType its_type, std::uint32_t bytes_size = 0);

  std::string name;
  ColumnType type;
  std::uint32_t size;  // Of one row's value.
  bool nullable = false;
  std::string unit;
  std::string channel;              // The name of the channels that it holds, if it holds any.
  std::vector<std::string> labels;  // Distinct.
};

ColumnSpec nullable(ColumnSpec spec);

// A long vector spends most of its time on page faults, on zeroing, and on copying as it grows.
class ColumnBytes {
 public:
  ColumnBytes() = default;
  ColumnBytes(ColumnBytes&& other) noexcept;
  ~ColumnBytes();

  // For that many more bytes.
  bool has_room(std::size_t size) const { return size_ + size < capacity_; }
  void reserve(std::size_t size) {
    if (!has_room(size)) grow(size_ + size);
  }

  // Adds that many bytes, of any value, and gives the first.
  std::uint8_t* extend(std::size_t size) {
    reserve(size);
    size_ += size;
    return bytes_ + size_ - size;
  }

  template <class T>
  void push(const T& value) {
    append(&value, sizeof value);
  }
  void append(const void* bytes, std::size_t size) {
    if (size > 0) std::memcpy(extend(size), bytes, size);
  }

  ByteSpan span() const { return {bytes_, size_}; }
  std::uint8_t* data() { return bytes_; }
  std::size_t size() const { return size_; }
  void clear() { size_ = 0; }

 private:
  void grow(std::size_t size);

  std::uint8_t* bytes_ = nullptr;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

// Writing a column takes longer than decoding it, so a usual one may be given no memory.
enum class Implied : std::uint8_t { no, zeros, as_previous };

struct ColumnData {
  ColumnBytes values;   // Zeros where one is missing.
  ColumnBytes missing;  // If the column is nullable, a byte for each row, which is 0 or 1.
  ColumnBytes texts;
  Implied implied = Implied::no;  // Otherwise it has no `values`. Such a column is not nullable.

  void push_text(std::string_view text) {
    texts.append(text.data(), text.size());
    values.push(static_cast<std::uint32_t>(texts.size()));
  }
};

// Some rows of a table.
struct Rows {
  explicit Rows(std::size_t column_count = 0) : columns(column_count) {}

  // Keeps the memory.
  void clear();

  // Leaves it empty.
  Rows take();

  // These are for columns that have no `texts`. `more` is a number of rows.
  using Specs = std::span<const ColumnSpec>;
  bool has_room(Specs specs, std::size_t more) const;
  void reserve(Specs specs, std::size_t more);
  void extend(Specs specs, std::size_t more);  // With any values.
  // With its rows in that order, if there is one. It implies whatever this does.
  void overwrite(Specs specs, std::size_t first, const Rows& from,
                 std::span<const std::uint32_t> order);

  void imply_as(const Rows& other);  // While it is empty.
  // Writes the values of that column, or of all, if they are implied.
  void spell_out(Specs specs, std::size_t place);
  void spell_out(Specs specs);

  // This is for any columns.
  void append(Specs specs, const Rows& from, std::size_t first, std::size_t more);

  std::size_t count = 0;
  std::vector<ColumnData> columns;
};

// One row's value in a column of labels or text, as sound UTF-8. It may lie in `scratch`.
std::string_view text_at(const ColumnSpec& spec, const ColumnData& column, std::size_t row,
                         std::string& scratch);

std::size_t row_size(std::span<const ColumnSpec> specs);

// How many rows a stream should gather before it passes them on.
std::size_t rows_in_a_batch(std::span<const ColumnSpec> specs);

}  // namespace freezeframe::tables
