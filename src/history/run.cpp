#include "history/run.h"

#include <algorithm>

#include "history/column.h"
#include "history/planes.h"

namespace freezeframe::storage {
namespace {

// zstd gains little on fewer, and the short runs of a crowded group must stay cheap to write.
constexpr std::size_t planes_records_min = 128;

constexpr std::size_t planes_tried_every = 16;

// Copies `count` values of one field, which lie so many bytes apart on either side.
void copy_field(const Field& field, std::size_t count, const std::uint8_t* from,
                std::size_t from_stride, std::uint8_t* to, std::size_t to_stride) {
  for (std::size_t i = 0; is_bytes(field.type) && i < count; ++i) {
    std::copy_n(from + i * from_stride, field.size, to + i * to_stride);
  }
  with_bits_of(field, [=]<class Bits>(Bits) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < count; ++i) {
      store(to + i * to_stride, load<Bits>(from + i * from_stride));
    }
  });
}

template <class Time>
Time time_of(std::uint64_t ticks) {
  return Time{Duration{static_cast<std::int64_t>(ticks)}};
}

template <class T, class Make>
void extend(std::vector<T>& column, std::size_t first, std::size_t last, Make make) {
  column.resize(column.size() + last - first);
  T* __restrict to = column.data() + column.size() - (last - first);
  for (std::size_t i = first; i < last; ++i) *to++ = static_cast<T>(make(i));
}

tl::unexpected<Error> malformed() { return fail(ErrorCode::damaged, "a run is malformed"); }

}  // namespace

void RunColumns::set_values(const std::uint8_t* records) {
  const std::size_t size = size_of(*layout);
  values.resize(count * size);
  std::size_t at = 0;
  for (const Field& field : *layout) {
    copy_field(field, count, records + at, size, values.data() + at * count, field.size);
    at += field.size;
  }
}

bool PlanesTrial::is_due(std::size_t count, std::size_t packed_size) {
  if (count < planes_records_min) return false;
  const std::size_t bits = 8 * packed_size / count;
  const bool is_alike = 8 * bits >= 7 * packed_bits_ && 7 * bits <= 8 * packed_bits_;
  if (runs_to_skip_ == 0 || !is_alike) return true;
  --runs_to_skip_;
  return false;
}

void PlanesTrial::note(std::size_t count, std::size_t packed_size, std::size_t planes_size) {
  packed_bits_ = 8 * packed_size / count;
  runs_to_skip_ = planes_size > packed_size ? planes_tried_every - 1 : 0;
}

void RunCodec::put(Bytes& out, const RunColumns& run, std::uint32_t layout, PlanesTrial& trial) {
  const std::size_t count = run.count;
  const std::size_t room =
      run.values.size() +
      (RunColumns::plain_columns.size() + run.layout->size()) * packing_room(count);
  if (columns_.size() < room) columns_.resize(room);
  std::uint8_t* end = columns_.data();
  for (const auto column : RunColumns::plain_columns) end = packer_.put(end, run.*column, count);

  std::uint8_t* const values_start = end;
  const std::uint8_t* values = run.values.data();
  for (const Field& field : *run.layout) {
    end = is_bytes(field.type) ? std::copy_n(values, count * field.size, end)
                               : packer_.put(end, field, values, count);
    values += count * field.size;
  }
  bool in_planes = false;
  if (const std::size_t packed_size = end - values_start; trial.is_due(count, packed_size)) {
    const Bytes planes = compress_values(run.values, *run.layout, count);
    trial.note(count, packed_size, planes.size());
    // They are slower to read, so they must win by more than a little.
    in_planes = planes.size() * 20 < packed_size * 19;
    if (in_planes) end = std::ranges::copy(planes, put_varint(values_start, planes.size())).out;
  }

  std::array<std::uint8_t, 4 * varint_size_max> head{};
  std::uint8_t* head_end = put_varint(put_varint(head.data(), raw(run.sensor)), layout);
  head_end = put_varint(head_end, count * 4 + (in_planes ? 2 : 0) + (run.carried ? 1 : 0));
  head_end = put_varint(head_end, end - columns_.data());
  out.insert(out.end(), head.data(), head_end);
  out.insert(out.end(), columns_.data(), end);
}

Result<SensorRun> RunCodec::next(codec::Reader& tile) {
  SensorRun run;
  run.sensor = static_cast<SensorId>(next_varint(tile));
  run.layout = next_varint(tile);
  const std::uint64_t count_and_bits = next_varint(tile);
  run.count = count_and_bits / 4;
  run.in_planes = (count_and_bits & 2) != 0;
  run.carried = (count_and_bits & 1) != 0;
  run.columns = tile.take(next_varint(tile));
  if (!tile.ok() || run.count == 0 || run.count > run_records_max) return malformed();
  return run;
}

Result<> RunCodec::get_range(const SensorRun& run, Instant after, Instant through, Records& into) {
  codec::Reader in(run.columns);
  get_stamps(run, in);
  const std::size_t first = std::max<std::size_t>(count_through(after), run.carried ? 1 : 0);
  return get_rows(run, in, first, count_through(through), into);
}

Result<> RunCodec::get_latest(const SensorRun& run, Instant at, Records& into) {
  codec::Reader in(run.columns);
  get_stamps(run, in);
  const std::size_t last = count_through(at);
  return get_rows(run, in, last == 0 ? 0 : last - 1, last, into);
}

Result<> RunCodec::get_columns(const SensorRun& run, std::span<const Layout> layouts,
                               RunColumns& into) {
  if (run.layout >= layouts.size()) return malformed();
  const Layout& layout = layouts[run.layout];
  into.sensor = run.sensor;
  into.layout = &layout;
  into.count = run.count;
  into.carried = run.carried;
  codec::Reader in(run.columns);
  for (const auto column : RunColumns::plain_columns) get_packed(in, run.count, into.*column);
  if (run.in_planes) {
    into.values = TRY(expand_values(in.take(next_varint(in)), layout, run.count));
    return {};
  }
  column_.resize(run.count);
  std::size_t at = 0;
  for (const Field& field : layout) {
    const std::size_t size = std::size_t{run.count} * field.size;
    const ByteSpan blobs = in.take(is_bytes(field.type) ? size : 0);
    if (!in.ok()) return malformed();
    if (into.values.size() < at + size) into.values.resize(at + size);
    std::uint8_t* to = into.values.data() + std::exchange(at, at + size);
    std::ranges::copy(blobs, to);
    if (!is_bytes(field.type)) get_packed(in, field, column_, to);
  }
  into.values.resize(at);
  if (!in.ok() || !in.at_end()) return malformed();
  return {};
}

void RunCodec::get_stamps(const SensorRun& run, codec::Reader& in) {
  stamps_.resize(run.count);
  get_packed(in, run.count, stamps_);
}

std::size_t RunCodec::count_through(Instant instant) const {
  return std::ranges::upper_bound(stamps_, instant, {}, time_of<Instant>) - stamps_.begin();
}

Result<> RunCodec::get_rows(const SensorRun& run, codec::Reader& in, std::size_t first,
                            std::size_t last, Records& into) {
  if (!in.ok() || run.layout >= into.layouts.size()) return malformed();
  if (first >= last) return {};
  column_.resize(last);
  const auto get_plain = [&](auto& column) {
    get_packed(in, run.count, column_);
    extend(column, first, last, [&](std::size_t i) { return column_[i]; });
  };
  extend(into.sensor, first, last, [&](std::size_t) { return run.sensor; });
  extend(into.stamp, first, last, [&](std::size_t i) { return time_of<Instant>(stamps_[i]); });
  get_packed(in, run.count, column_);
  extend(into.time, first, last,
         [&](std::size_t i) { return time_of<SensorTime>(stamps_[i] + column_[i]); });
  get_plain(into.logical);
  get_plain(into.session);
  get_plain(into.seq);
  get_plain(into.flags);

  const Layout& layout = into.layouts[run.layout];
  const std::size_t size = size_of(layout);
  const std::size_t start = into.values.size();
  extend(into.layout, first, last, [&](std::size_t) { return run.layout; });
  extend(into.offset, first, last, [&](std::size_t i) { return start + (i - first) * size; });
  into.values.resize(start + (last - first) * size);
  return get_values(run, layout, in, first, last, into.values.data() + start);
}

Result<> RunCodec::get_values(const SensorRun& run, const Layout& layout, codec::Reader& in,
                              std::size_t first, std::size_t last, std::uint8_t* values) {
  const std::size_t size = size_of(layout);
  if (run.in_planes) {
    const Bytes all = TRY(expand_values(in.take(next_varint(in)), layout, run.count));
    const std::uint8_t* column = all.data();
    for (const Field& field : layout) {
      copy_field(field, last - first, column + first * field.size, field.size, values, size);
      column += std::size_t{run.count} * field.size;
      values += field.size;
    }
    return {};
  }
  for (const Field& field : layout) {
    if (is_bytes(field.type)) {
      const ByteSpan blobs = in.take(std::size_t{run.count} * field.size);
      for (std::size_t i = first; i < last && in.ok(); ++i) {
        std::ranges::copy(blobs.subspan(i * field.size, field.size), values + (i - first) * size);
      }
    }
    with_bits_of(field, [&, from = column_.data()]<class Bits>(Bits) {
      get_packed(in, run.count, column_);
      std::uint8_t* __restrict to = values;
      for (std::size_t i = first; i < last; ++i, to += size) store(to, static_cast<Bits>(from[i]));
    });
    values += field.size;
  }
  if (!in.ok() || !in.at_end()) return malformed();
  return {};
}

}  // namespace freezeframe::storage
