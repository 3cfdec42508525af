#include "freezeframe/records.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstring>
#include <ranges>
#include <utility>

#include "base/columns.h"
#include "base/prefetch_ahead.h"

namespace freezeframe {
namespace {

// Extends `column` by `count` entries, the i-th of which is `make(i)`.
template <class T, class Make>
void extend(std::vector<T>& column, std::size_t count, Make make) {
  column.resize(column.size() + count);
  T* __restrict added = column.data() + column.size() - count;
  for (std::size_t i = 0; i < count; ++i) added[i] = make(i);
}

// A scan's window is larger than the cache. Each sensor's rows are taken in turn from it, but there
// are too many sensors for the processor to follow.
constexpr std::size_t cached_rows_max = 1 << 15;

template <class T>
void gather(const std::vector<T>& from, std::span<const std::uint32_t> rows, std::vector<T>& to) {
  const T* const source = from.data();
  if (from.size() <= cached_rows_max)
    return extend(to, rows.size(), [=](std::size_t i) { return source[rows[i]]; });
  extend(to, rows.size(), [=](std::size_t i) {
    prefetch_ahead(source + rows[i]);
    return source[rows[i]];
  });
}

// The index in `into` of each layout that those rows have. One that they lack may be far larger
// than they are, so it is not copied.
template <class Rows>
auto intern_used(Records& into, const Records& from, const Rows& rows) {
  boost::container::small_vector<std::uint32_t, 8> indexes(from.layouts.size(),
                                                           from.layouts.size() == 1 ? 1 : 0);
  if (indexes.size() > 1) {
    for (const std::size_t row : rows) indexes[from.layout[row]] = 1;
  }
  for (std::size_t layout = 0; layout < indexes.size(); ++layout) {
    if (indexes[layout] != 0) indexes[layout] = into.intern(from.layouts[layout]);
  }
  return indexes;
}

// The layouts and values of rows that all have the same layout.
void append_alike(Records& into, const Records& from, std::span<const std::uint32_t> rows,
                  std::uint32_t layout) {
  const std::size_t size = size_of(from.layouts[0]);
  const std::size_t start = into.values.size();
  into.layout.resize(into.size(), layout);
  extend(into.offset, rows.size(), [=](std::size_t i) { return start + i * size; });
  into.values.resize(start + rows.size() * size);
  const std::uint8_t* source = from.values.data();
  std::uint8_t* next = into.values.data() + start;
  // For a few numbers, a call of `memcpy` would cost more than the copy.
  constexpr std::size_t chunk = 16;
  const bool is_small = size >= chunk && size <= 8 * chunk;
  for (const std::uint32_t row : rows) {
    const std::uint8_t* values = source + row * size;
    prefetch_ahead(values, 2 * size);
    for (std::size_t done = 0; is_small && done < size; done += chunk) {
      const std::size_t at = std::min(done, size - chunk);
      std::memcpy(next + at, values + at, chunk);
    }
    next = is_small ? next + size : std::copy_n(values, size, next);
  }
}

}  // namespace

Field field_of(ChannelType type, std::uint32_t blob_size) {
  switch (type) {
    case ChannelType::boolean:
      return {type, 1};
    case ChannelType::uint16:
    case ChannelType::int16:
      return {type, 2};
    case ChannelType::int32:
    case ChannelType::float32:
      return {type, 4};
    case ChannelType::float64:
    case ChannelType::int64:
      return {type, 8};
    case ChannelType::blob:
    case ChannelType::text:
      break;
  }
  return {type, blob_size};
}

std::size_t size_of(const Layout& layout) {
  std::size_t size = 0;
  for (const Field& field : layout) size += field.size;
  return size;
}

std::uint32_t Records::intern(const Layout& wanted) {
  const auto index = std::ranges::find(layouts, wanted) - layouts.begin();
  if (index == std::ssize(layouts)) layouts.push_back(wanted);
  return static_cast<std::uint32_t>(index);
}

void Records::push_back(const Record& record) {
  sensor.push_back(record.key.sensor);
  session.push_back(record.key.session);
  seq.push_back(record.key.seq);
  stamp.push_back(record.stamp.instant);
  logical.push_back(record.stamp.logical);
  time.push_back(record.time);
  flags.push_back(record.flags);
  layout.push_back(intern(*record.layout));
  offset.push_back(values.size());
  values.insert(values.end(), record.values.begin(), record.values.end());
}

void Records::append(const Records& from, std::size_t first, std::size_t last) {
  if (first == last) return;
  for_each_plain_column([&](auto column) {
    const auto* source = (from.*column).data();
    (this->*column).insert((this->*column).end(), source + first, source + last);
  });
  const auto indexes = intern_used(*this, from, std::views::iota(first, last));
  extend(layout, last - first, [&](std::size_t i) { return indexes[from.layout[first + i]]; });
  const std::size_t shift = values.size() - from.offset[first];
  extend(offset, last - first, [&](std::size_t i) { return from.offset[first + i] + shift; });
  const ByteSpan tail = from.values_of(last - 1);
  values.insert(values.end(), from.values.data() + from.offset[first], tail.data() + tail.size());
}

void Records::append(const Records& from, std::span<const std::uint32_t> rows) {
  if (rows.empty()) return;
  for_each_plain_column([&](auto column) { gather(from.*column, rows, this->*column); });
  const auto indexes = intern_used(*this, from, rows);
  if (indexes.size() == 1) return append_alike(*this, from, rows, indexes[0]);

  extend(layout, rows.size(), [&](std::size_t i) { return indexes[from.layout[rows[i]]]; });
  std::size_t end = values.size();
  extend(offset, rows.size(),
         [&](std::size_t i) { return std::exchange(end, end + from.values_of(rows[i]).size()); });
  const std::size_t start = values.size();
  values.resize(end);
  std::uint8_t* next = values.data() + start;
  for (const std::uint32_t row : rows) next = std::ranges::copy(from.values_of(row), next).out;
}

void Records::clear() {
  for_each_plain_column([&](auto column) { (this->*column).clear(); });
  layout.clear();
  offset.clear();
  values.clear();
}

}  // namespace freezeframe
