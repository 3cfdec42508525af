#include "wire/table_view.h"

#include <algorithm>

#include "base/codec.h"
#include "base/sensor_search.h"
#include "base/vectorised.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

constexpr std::array<std::uint8_t, 7> widths_max{4, 4, 8, 8, 4, 8, 4};

template <class T, class Make>
void unpack(const TableView::Column& column, std::size_t first, std::size_t count,
            std::vector<T>& into, Make make) {
  into.resize(count);
  column.unpack(first, std::span(into), make);
}

VECTORISED void unpack_all(const std::array<TableView::Column, 7>& columns, std::size_t first,
                           std::size_t count, std::size_t row_size, Records& records) {
  const auto plain = [&]<class T>(std::size_t column, std::vector<T>& into) {
    unpack(columns[column], first, count, into,
           [](std::size_t, std::uint64_t bits) { return static_cast<T>(bits); });
  };
  plain(0, records.sensor);
  plain(1, records.session);
  plain(2, records.seq);
  unpack(columns[3], first, count, records.stamp,
         [](std::size_t, std::uint64_t bits) { return Instant{Duration(bits)}; });
  plain(4, records.logical);
  unpack(columns[5], first, count, records.time,
         [stamps = records.stamp.data()](std::size_t i, std::uint64_t bits) {
           return SensorTime{Duration(bits + stamps[i].time_since_epoch().count())};
         });
  plain(6, records.flags);
  unpack({}, 0, count, records.layout, [](std::size_t, std::uint64_t) { return 0U; });
  unpack({}, 0, count, records.offset, [=](std::size_t i, std::uint64_t) { return i * row_size; });
}

VECTORISED std::pair<Instant, Instant> span_of(const TableView::Column& stamps, std::size_t first,
                                               std::size_t count) {
  thread_local std::vector<std::int64_t> unpacked;
  unpack(stamps, first, count, unpacked, [](std::size_t, std::uint64_t bits) { return bits; });
  auto least = Duration::max().count();
  auto greatest = Duration::min().count();
  for (const std::int64_t stamp : unpacked) {
    least = std::min(least, stamp);
    greatest = std::max(greatest, stamp);
  }
  return {Instant{Duration{least}}, Instant{Duration{greatest}}};
}

std::uint64_t entry_of(const TableView::Column& column, std::size_t row) {
  const std::uint8_t* at = column.distances + row * column.width;
  if (column.width == 0) return column.base;
  if (column.width == 1) return column.base + *at;
  if (column.width == 2) return column.base + load<std::uint16_t>(at);
  return column.base + (column.width == 4 ? load<std::uint32_t>(at) : load<std::uint64_t>(at));
}

// The low bits of an id rule out most rows without a search.
template <class Packed>
std::vector<std::uint32_t> rows_with(const TableView::Column& column, std::uint32_t count,
                                     std::span<const SensorId> sensors) {
  std::array<bool, 2048> maybe{};
  for (const SensorId sensor : sensors) maybe[(raw(sensor) - column.base) % maybe.size()] = true;
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < count; ++row) {
    const auto distance = load<Packed>(column.distances + row * sizeof(Packed));
    if (maybe[distance % maybe.size()] &&
        is_among(sensors, static_cast<SensorId>(column.base + distance))) {
      rows.push_back(row);
    }
  }
  return rows;
}

}  // namespace

std::optional<TableView> TableView::of(ByteSpan bytes) {
  codec::Reader in(bytes);
  TableView view;
  view.count_ = in.next<std::uint32_t>();
  if (view.count_ == 0 || view.count_ > std::min(table_records_max, bytes.size())) return {};
  for (std::size_t i = 0; i < view.columns_.size(); ++i) {
    Column& column = view.columns_.at(i);
    in.get(column.width);
    in.get(column.base);
    column.distances = in.take(view.count_ * column.width).data();
    if (column.width > widths_max.at(i) || std::popcount(column.width) > 1) return {};
  }
  if (in.next<std::uint32_t>() != 1) return {};
  const auto fields = in.next<std::uint32_t>();
  if (fields > fields_max) return {};
  view.layout_.reserve(fields);
  while (view.layout_.size() < fields) {
    const auto type = in.next<ChannelType>();
    if (!in.ok() || !is_known(type)) return {};
    view.layout_.push_back(field_of(type, is_bytes(type) ? in.next<std::uint32_t>() : 0));
  }
  // The column of layout numbers is all zeros.
  if (in.next<std::uint8_t>() != 0 || in.next<std::uint64_t>() != 0) return {};
  if (size_of(view.layout_) > values_size_max) return {};
  view.values_ = in.take(view.count_ * size_of(view.layout_));
  if (!in.ok() || !in.at_end()) return {};
  return view;
}

std::optional<TableView> TableView::of(const Batch& batch) {
  codec::Reader in(batch.body.span());
  const ByteSpan saved = in.take(in.next<std::uint32_t>());
  return in.at_end() ? of(saved) : std::nullopt;
}

std::pair<Instant, Instant> TableView::stamps_of(std::size_t first, std::size_t count) const {
  return span_of(columns_[3], first, count);
}

void TableView::get_rows(std::size_t first, std::size_t count, Records& records) const {
  const std::size_t row_size = values_.size() / count_;
  unpack_all(columns_, first, count, row_size, records);
  records.layouts.resize(1);
  records.layouts[0] = layout_;
  const ByteSpan values = values_.subspan(first * row_size, count * row_size);
  records.values.assign(values.begin(), values.end());
}

void TableView::get_sensors(std::span<const SensorId> sensors, Records& records) const {
  const Column& ids = columns_[0];
  if (ids.width == 0) return get_rows(0, count_, records);
  const auto find = ids.width == 1   ? rows_with<std::uint8_t>
                    : ids.width == 2 ? rows_with<std::uint16_t>
                                     : rows_with<std::uint32_t>;
  const std::vector<std::uint32_t> rows = find(ids, count_, sensors);
  if (4 * rows.size() > count_) return get_rows(0, count_, records);
  const std::size_t row_size = values_.size() / count_;
  records.clear();
  records.layouts.resize(1);
  records.layouts[0] = layout_;
  for (const std::uint32_t row : rows) {
    const auto entry = [&](std::size_t column) { return entry_of(columns_.at(column), row); };
    records.push_back(
        {{static_cast<SensorId>(entry(0)), static_cast<std::uint32_t>(entry(1)), entry(2)},
         {Instant{Duration(entry(3))}, static_cast<std::uint32_t>(entry(4))},
         SensorTime{Duration(entry(3) + entry(5))},
         static_cast<std::uint32_t>(entry(6)),
         &layout_,
         values_.subspan(row * row_size, row_size)});
  }
}

std::pair<std::uint64_t, std::uint64_t> TableView::seqs_of(std::size_t first,
                                                           std::size_t count) const {
  std::vector<std::uint64_t> seqs(count);
  columns_[2].unpack(first, std::span(seqs), [](std::size_t, std::uint64_t seq) { return seq; });
  const auto [least, greatest] = std::ranges::minmax(seqs);
  return {least, greatest};
}

}  // namespace freezeframe
