#include "wire/packed_records.h"

#include "base/columns.h"
#include "base/vectorised.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

template <class T>
T from_bits(std::uint64_t bits) {
  if constexpr (codec::is_a<T, std::chrono::time_point>) {
    return T{Duration{static_cast<std::int64_t>(bits)}};
  } else {
    return static_cast<T>(bits);
  }
}

template <class T>
void widen(const NarrowColumn& column, std::size_t first, std::size_t count, T* __restrict to) {
  const std::uint64_t base = column.base;
  const std::uint8_t* __restrict from = column.distances + first * column.width;
  // Sensors that take turns must not cost a loop for each cell.
  if (count == 1) {
    *to = from_bits<T>(column[first]);
    return;
  }
  if (column.width == 0) std::fill_n(to, count, from_bits<T>(base));
  with_width(column.width, [&]<class Packed>(Packed) {
    for (std::size_t i = 0; i < count; ++i) {
      to[i] = from_bits<T>(base + load<Packed>(from + i * sizeof(Packed)));
    }
  });
}

// For records of the first layout. Gives the end of their values.
VECTORISED std::size_t fill_alike(std::uint32_t* layouts, std::size_t* offsets, std::size_t count,
                                  std::size_t start, std::size_t size) {
  std::fill_n(layouts, count, 0);
  for (std::size_t i = 0; i < count; ++i, start += size) offsets[i] = start;
  return start;
}

}  // namespace

void resize(Records& table, PackedRecords::Place end) {
  for_each_plain_column([&](auto column) { (table.*column).resize(end.row); });
  table.layout.resize(end.row);
  table.offset.resize(end.row);
  table.values.resize(end.values);
}

Result<> PackedRecords::parse(ByteSpan bytes) {
  codec::Reader in(bytes);
  count_ = in.next<std::uint32_t>();
  const auto get = [&](NarrowColumn& column, std::size_t width_max) {
    return column.get(in, count_, width_max);
  };
  // Only a picture can be longer, and so many different sensors take three bytes each at least.
  const std::size_t count_max =
      std::max(std::min(table_records_max, bytes.size()), bytes.size() / 3);
  const bool has_columns =
      count_ == 0 ||
      (count_ <= count_max && get(sensor_, 4) && get(session_, 4) && get(seq_, 8) &&
       get(stamp_, 8) && get(logical_, 4) && get(lead_, 8) && get(flags_, 4) && parse_layouts(in));
  if (has_columns) values_ = in.take(size_of_values(0, count_));
  if (has_columns && in.ok() && in.at_end()) return {};
  return fail(ErrorCode::invalid, "a table of {} records in {} bytes is cut short or malformed",
              std::exchange(count_, 0), bytes.size());
}

bool PackedRecords::parse_layouts(codec::Reader& in) {
  const auto count = in.next<std::uint32_t>();
  if (count == 0 || count > count_) return false;
  layouts.resize(count);
  sizes_.clear();
  for (Layout& layout : layouts) {
    if (!get_layout(in, layout)) return false;
    sizes_.push_back(size_of(layout));
  }
  if (!layout_.get(in, count_, 4)) return false;
  std::uint32_t greatest = layout_of(0);
  for (std::size_t row = 1; layout_.width > 0 && row < count_; ++row)
    greatest = std::max(greatest, layout_of(row));
  return greatest < count;
}

// This column may be the last of the bytes, so nothing past it is read.
std::uint32_t PackedRecords::layout_of(std::size_t row) const {
  std::uint64_t entry = layout_.base;
  with_width(layout_.width, [&]<class Packed>(Packed) {
    entry += load<Packed>(layout_.distances + row * sizeof(Packed));
  });
  return static_cast<std::uint32_t>(entry);
}

std::size_t PackedRecords::size_of_values(std::size_t first, std::size_t count) const {
  if (sizes_.size() == 1) return count * sizes_[0];
  std::size_t size = 0;
  for (std::size_t row = first; row < first + count; ++row) size += sizes_[layout_of(row)];
  return size;
}

VECTORISED void PackedRecords::unpack_keys(std::size_t first, std::size_t count, Records& table,
                                           std::size_t row) const {
  widen(sensor_, first, count, &table.sensor[row]);
  widen(session_, first, count, &table.session[row]);
  widen(seq_, first, count, &table.seq[row]);
  widen(stamp_, first, count, &table.stamp[row]);
  widen(logical_, first, count, &table.logical[row]);
  widen(lead_, first, count, &table.time[row]);
  widen(flags_, first, count, &table.flags[row]);
  SensorTime* __restrict time = &table.time[row];
  const Instant* __restrict stamp = &table.stamp[row];
  const auto bits = [](auto point) -> std::uint64_t { return point.time_since_epoch().count(); };
  for (std::size_t i = 0; i < count; ++i)
    time[i] = from_bits<SensorTime>(bits(time[i]) + bits(stamp[i]));
}

void PackedRecords::unpack(Place from, std::size_t count, Records& table, Place to) const {
  if (count == 0) return;
  unpack_keys(from.row, count, table, to.row);
  std::uint32_t* layout = &table.layout[to.row];
  std::size_t* offset = &table.offset[to.row];
  std::size_t end = to.values;
  if (sizes_.size() == 1 && count > 1) {
    end = fill_alike(layout, offset, count, end, sizes_[0]);
  } else {
    for (std::size_t i = 0; i < count; end += sizes_[layout[i++]]) {
      layout[i] = layout_of(from.row + i);
      offset[i] = end;
    }
  }
  std::ranges::copy(values_.subspan(from.values, end - to.values), table.values.data() + to.values);
}

Result<> decode_records(ByteSpan bytes, Records& records) {
  PackedRecords packed;
  packed.layouts.swap(records.layouts);
  Result<> parsed = packed.parse(bytes);
  packed.layouts.swap(records.layouts);
  resize(records, {packed.size(), packed.size_of_values(0, packed.size())});
  packed.unpack({}, packed.size(), records, {});
  return parsed;
}

}  // namespace freezeframe
