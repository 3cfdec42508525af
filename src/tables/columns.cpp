#include "tables/columns.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <mutex>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch_ahead.h"
#include "text/cells.h"
#include "wire/narrow_column.h"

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

constexpr std::size_t huge_page_size = 2 << 20;

// As `realloc`, which moves a large block's pages and not their contents. Huge pages take half the
// time to touch first, and a gather misses the TLB less. NumPy asks for them too.
std::uint8_t* regrown(std::uint8_t* bytes, std::size_t capacity) {
  const bool is_large = capacity >= huge_page_size;
  void* const grown = is_large && bytes == nullptr ? std::aligned_alloc(huge_page_size, capacity)
                                                   : std::realloc(bytes, capacity);
  if (grown == nullptr) throw std::bad_alloc();
  auto* const first = static_cast<std::uint8_t*>(grown);
  const std::size_t into_page = reinterpret_cast<std::uintptr_t>(first) % getpagesize();
  if (is_large) madvise(first - into_page, capacity + into_page, MADV_HUGEPAGE);
  return first;
}

// A stream's consumer takes each batch's columns and soon frees them. The heap would give those
// back to the kernel, and new pages cost more than decoding does. So the latest are kept.
class SpareBlocks {
 public:
  struct Block {
    std::uint8_t* bytes = nullptr;
    std::size_t size = 0;
  };

  // It outlasts every column, also at the program's end.
  static SpareBlocks& all() {
    static auto* const spares = new SpareBlocks;
    return *spares;
  }

  // Neither waits, since a fork may have copied the lock while it was held.
  Block take(std::size_t size) {
    if (size < size_min) return {};
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return {};
    const auto found = std::ranges::find_if(
        blocks_, [=](const Block& block) { return block.size >= size && block.size < 2 * size; });
    if (found == blocks_.end()) return {};
    const Block block = *found;
    blocks_.erase(found);
    bytes_ -= block.size;
    return block;
  }

  void give(Block block) {
    if (block.size < size_min || block.size > size_max) return std::free(block.bytes);
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return std::free(block.bytes);
    blocks_.push_front(block);
    for (bytes_ += block.size; bytes_ > bytes_max; blocks_.pop_back()) {
      std::free(blocks_.back().bytes);
      bytes_ -= blocks_.back().size;
    }
  }

 private:
  static constexpr std::size_t size_min = 128 << 10;
  static constexpr std::size_t size_max = 8 << 20;
  static constexpr std::size_t bytes_max = 192 << 20;

  std::mutex mutex_;
  std::deque<Block> blocks_;  // Newest first.
  std::size_t bytes_ = 0;
};

// Calls `visit(place, part, size)` for each part of a column that has so many bytes for each row.
template <class Visit>
void for_each_part(const Rows& rows, Rows::Specs specs, Visit visit) {
  for (std::size_t place = 0; place < specs.size(); ++place) {
    if (rows.columns[place].implied != Implied::no) continue;
    visit(place, &ColumnData::values, std::size_t{specs[place].size});
    if (specs[place].nullable) visit(place, &ColumnData::missing, std::size_t{1});
  }
}

// The values of those rows have been copied, from row `at` on, and still count from the other's
// texts.
void append_texts(ColumnData& to, std::size_t at, const ColumnData& from, std::size_t first,
                  std::size_t more) {
  constexpr std::size_t size = sizeof(std::uint32_t);
  const auto end_before = [&](std::size_t row) {
    return row == 0 ? 0 : load<std::uint32_t>(from.values.span().data() + (row - 1) * size);
  };
  const std::uint32_t start = end_before(first);
  const auto shift = static_cast<std::uint32_t>(to.texts.size() - start);
  for (std::size_t row = 0; row < more; ++row)
    store<std::uint32_t>(to.values.data() + (at + row) * size, end_before(first + row + 1) + shift);
  to.texts.append(from.texts.span().data() + start, end_before(first + more) - start);
}

void gather(const std::uint8_t* from, std::size_t size, std::span<const std::uint32_t> rows,
            std::uint8_t* __restrict to) {
  if (size > sizeof(std::uint64_t) || !std::has_single_bit(size)) {
    for (const std::uint32_t row : rows) to = std::copy_n(from + row * size, size, to);
    return;
  }
  with_width(size, [=]<class Bits>(Bits) {
    const std::size_t count = rows.size();
#pragma GCC unroll 8
    for (std::size_t i = 0; i < count; ++i) {
      // Each sensor's rows are taken in turn, but there are too many for the processor to follow.
      const std::uint8_t* const value = from + rows[i] * sizeof(Bits);
      prefetch_ahead(value);
      store(to + i * sizeof(Bits), load<Bits>(value));
    }
  });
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

ColumnBytes::~ColumnBytes() { SpareBlocks::all().give({bytes_, capacity_}); }

void ColumnBytes::grow(std::size_t size) {
  const std::size_t capacity = std::bit_ceil(size + 1);
  if (const auto [spare, spare_size] = SpareBlocks::all().take(capacity); spare != nullptr) {
    std::copy_n(bytes_, size_, spare);
    SpareBlocks::all().give({std::exchange(bytes_, spare), std::exchange(capacity_, spare_size)});
    return;
  }
  bytes_ = regrown(bytes_, capacity);
  capacity_ = capacity;
}

void Rows::clear() {
  count = 0;
  for (ColumnData& column : columns) {
    for (ColumnBytes* part : {&column.values, &column.missing, &column.texts}) part->clear();
    column.implied = Implied::no;
  }
}

Rows Rows::take() { return std::exchange(*this, Rows(columns.size())); }

bool Rows::has_room(Specs specs, std::size_t more) const {
  bool has = true;
  for_each_part(*this, specs, [&](std::size_t place, auto part, std::size_t size) {
    has = has && (columns[place].*part).has_room(more * size);
  });
  return has;
}

void Rows::reserve(Specs specs, std::size_t more) {
  for_each_part(*this, specs, [&](std::size_t place, auto part, std::size_t size) {
    (columns[place].*part).reserve(more * size);
  });
}

void Rows::extend(Specs specs, std::size_t more) {
  for_each_part(*this, specs, [&](std::size_t place, auto part, std::size_t size) {
    (columns[place].*part).extend(more * size);
  });
  count += more;
}

void Rows::overwrite(Specs specs, std::size_t first, const Rows& from,
                     std::span<const std::uint32_t> order) {
  for_each_part(*this, specs, [&](std::size_t place, auto part, std::size_t size) {
    const ColumnData& source = from.columns[place];
    std::uint8_t* const to = (columns[place].*part).data() + first * size;
    if (source.implied == Implied::zeros) {
      std::fill_n(to, from.count * size, 0);
    } else if (source.implied == Implied::as_previous) {
      std::copy_n(columns[place - 1].values.data() + first * size, from.count * size, to);
    } else if (order.empty()) {
      std::ranges::copy((source.*part).span(), to);
    } else {
      gather((source.*part).span().data(), size, order, to);
    }
  });
}

void Rows::imply_as(const Rows& other) {
  for (std::size_t place = 0; place < columns.size(); ++place)
    columns[place].implied = other.columns[place].implied;
}

void Rows::spell_out(Specs specs, std::size_t place) {
  if (columns[place].implied == Implied::no) return;
  ColumnBytes& values = columns[place].values;
  const std::size_t size = count * specs[place].size;
  if (std::exchange(columns[place].implied, Implied::no) == Implied::zeros) {
    std::fill_n(values.extend(size), size, 0);
  } else {
    values.append(columns[place - 1].values.data(), size);
  }
}

void Rows::spell_out(Specs specs) {
  for (std::size_t place = 0; place < specs.size(); ++place) spell_out(specs, place);
}

void Rows::append(Specs specs, const Rows& from, std::size_t first, std::size_t more) {
  for_each_part(*this, specs, [&](std::size_t place, auto part, std::size_t size) {
    const ByteSpan bytes = (from.columns[place].*part).span().subspan(first * size, more * size);
    (columns[place].*part).append(bytes.data(), bytes.size());
  });
  for (std::size_t place = 0; place < specs.size(); ++place) {
    if (specs[place].type == ColumnType::text)
      append_texts(columns[place], count, from.columns[place], first, more);
  }
  count += more;
}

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

std::size_t row_size(std::span<const ColumnSpec> specs) {
  std::size_t size = 1;
  for (const ColumnSpec& spec : specs) size += spec.size;
  return size;
}

std::size_t rows_in_a_batch(std::span<const ColumnSpec> specs) {
  return std::max(batch_rows_min, batch_bytes / row_size(specs));
}

}  // namespace freezeframe::tables
