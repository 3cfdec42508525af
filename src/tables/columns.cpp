#include "tables/columns.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "text/cells.h"

namespace freezeframe::tables {
namespace {

// A batch stays in the second-level cache, unless its rows are very wide.
constexpr std::size_t batch_bytes = 1 << 20;
constexpr std::size_t batch_rows_min = 64;

std::uint32_t size_of(ColumnType type, std::uint32_t bytes_size) {
  using enum ColumnType;
  if (type == blob || type == padded_text) return bytes_size;
  if (type == float64 || type == int64 || type == instant) return 8;
  if (type == int16 || type == uint16) return 2;
  return type == boolean ? 1 : 4;
}

// NumPy does the same for its own arrays, from the same size.
void prefer_huge_pages(std::uint8_t* bytes, std::size_t size) {
  constexpr std::size_t size_min = 4 << 20;
  if (size < size_min) return;
  const std::size_t into_page = reinterpret_cast<std::uintptr_t>(bytes) % getpagesize();
  madvise(bytes - into_page, size + into_page, MADV_HUGEPAGE);
}

}  // namespace

ColumnType column_type_of(ChannelType type) {
  using enum ColumnType;
  constexpr std::array by_number{float32, float64,     int64, uint16, boolean,
                                 blob,    padded_text, int16, int32};
  return by_number.at(static_cast<std::size_t>(type));
}

ColumnSpec::ColumnSpec(std::string its_name, ColumnType its_type, std::uint32_t bytes_size)
    : name(std::move(its_name)), type(its_type), size(size_of(its_type, bytes_size)) {}

ColumnSpec nullable(ColumnSpec spec) {
  spec.nullable = true;
  return spec;
}

ColumnBytes::ColumnBytes(ColumnBytes&& other) noexcept
    : bytes_(std::exchange(other.bytes_, nullptr)),
      size_(std::exchange(other.size_, 0)),
      capacity_(std::exchange(other.capacity_, 0)) {}

// For a large block, realloc moves the pages and not their contents.
void ColumnBytes::grow(std::size_t size) {
  const std::size_t capacity = std::max(size + 1, 2 * capacity_);
  void* grown = std::realloc(bytes_, capacity);
  if (grown == nullptr) throw std::bad_alloc();
  bytes_ = static_cast<std::uint8_t*>(grown);
  capacity_ = capacity;
  prefer_huge_pages(bytes_, capacity_);
}

void Rows::clear() {
  count = 0;
  for (ColumnData& column : columns) {
    for (ColumnBytes* part : {&column.values, &column.missing, &column.texts}) part->clear();
  }
}

Rows Rows::take() { return std::exchange(*this, Rows(columns.size())); }

std::string_view text_at(const ColumnSpec& spec, const ColumnData& column, std::size_t row,
                         std::string& scratch) {
  const std::uint8_t* value = column.values.span().data() + row * spec.size;
  if (spec.type == ColumnType::label) return spec.labels[load<std::uint32_t>(value)];
  if (spec.type == ColumnType::padded_text) {
    scratch = text_in({value, spec.size});
    return scratch;
  }
  const std::uint32_t start = row == 0 ? 0 : load<std::uint32_t>(value - spec.size);
  return {reinterpret_cast<const char*>(column.texts.span().data()) + start,
          load<std::uint32_t>(value) - start};
}

std::size_t rows_in_a_batch(std::span<const ColumnSpec> specs) {
  std::size_t row_size = 1;
  for (const ColumnSpec& spec : specs) row_size += spec.size;
  return std::max(batch_rows_min, batch_bytes / row_size);
}

}  // namespace freezeframe::tables
