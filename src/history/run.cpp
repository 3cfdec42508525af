#include "history/run.h"

#include <algorithm>

#include "history/column.h"
#include "history/planes.h"

namespace freezeframe::storage {
namespace {

// zstd gains little on fewer, and the short runs of a crowded group must stay cheap to write.
constexpr std::size_t planes_records_min = 128;

template <class Time>
std::uint64_t ticks(Time time) {
  return time.time_since_epoch().count();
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

template <class ValueAt>
void RunCodec::put_column(std::span<const std::uint32_t> rows, ValueAt value_at) {
  column_.resize(rows.size());
  std::ranges::transform(rows, column_.begin(), value_at);
  put_packed(columns_, column_);
}

// Returns whether it chose planes.
bool RunCodec::put_values(const Records& records, std::span<const std::uint32_t> rows) {
  const std::size_t start = columns_.size();
  const std::uint8_t* values = records.values.data();
  for (const Field& field : records.layouts[records.layout[rows[0]]]) {
    if (is_bytes(field.type)) {
      for (const std::uint32_t row : rows) {
        const std::uint8_t* blob = values + records.offset[row];
        columns_.insert(columns_.end(), blob, blob + field.size);
      }
    }
    with_bits_of(field, [&]<class Bits>(Bits) {
      put_column(rows, [&](std::uint32_t row) { return load<Bits>(values + records.offset[row]); });
    });
    values += field.size;
  }
  if (rows.size() < planes_records_min) return false;
  const Bytes planes = compress_values(records, rows);
  // They are slower to read, so they must win by more than a little.
  if (planes.size() * 20 >= (columns_.size() - start) * 19) return false;
  columns_.resize(start);
  put_varint(columns_, planes.size());
  columns_.insert(columns_.end(), planes.begin(), planes.end());
  return true;
}

void RunCodec::put(Bytes& out, const Records& records, std::span<const std::uint32_t> rows,
                   std::uint32_t layout, bool carried) {
  columns_.clear();
  put_column(rows, [&](auto row) { return ticks(records.stamp[row]); });
  put_column(rows, [&](auto row) { return ticks(records.time[row]) - ticks(records.stamp[row]); });
  put_column(rows, [&](auto row) { return records.logical[row]; });
  put_column(rows, [&](auto row) { return records.session[row]; });
  put_column(rows, [&](auto row) { return records.seq[row]; });
  put_column(rows, [&](auto row) { return records.flags[row]; });
  const bool in_planes = put_values(records, rows);
  put_varint(out, raw(records.sensor[rows[0]]));
  put_varint(out, layout);
  put_varint(out, rows.size() * 4 + (in_planes ? 2 : 0) + (carried ? 1 : 0));
  put_varint(out, columns_.size());
  out.insert(out.end(), columns_.begin(), columns_.end());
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
    std::copy_n(all.data() + first * size, (last - first) * size, values);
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
