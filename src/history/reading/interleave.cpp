#include "history/reading/interleave.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/host.h"
#include "base/vectorised.h"
#include "history/blocks/copy_field.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

using Part = Interleaver::Part;
using Places = std::span<const std::uint32_t>;

// With more, the counts would leave the first-level cache.
constexpr std::size_t buckets_max = 1 << 12;

// Calls `use(count, entry)`, where `entry(row)` gives one of the part's column.
template <class Unsigned, class Use>
void with_entries(const Part& part, Column Part::*which, Use use) {
  const Column& column = part.*which;
  if (column.is_line()) {
    use(part.count,
        [first = static_cast<Unsigned>(column.first), step = static_cast<Unsigned>(column.step)](
            std::size_t row) -> Unsigned { return first + static_cast<Unsigned>(row) * step; });
  } else {
    use(part.count,
        [entries = column.entries.data()](std::size_t row) -> Unsigned { return entries[row]; });
  }
}

// Calls `use(number, entry)` for each row.
template <class Use>
void for_each(const Part& part, Column Part::*which, Use use) {
  with_entries<std::uint64_t>(part, which,
                              [&, number = part.number](std::size_t count, auto entry) {
                                for (std::size_t row = 0; row < count; ++row)
                                  use(number + row, entry(row));
                              });
}

Column rows_of(const Column& column, std::size_t first, std::size_t last) {
  if (column.is_line()) return {column[first], column.step};
  return {.entries = {column.entries.data() + first, column.entries.data() + last}};
}

Instant instant_of(std::uint64_t stamp) { return Instant(Duration(stamp)); }

bool is_zero(const Column& column) { return column.is_constant() && column.first == 0; }

template <class Columns>
RangePosition position_in(const Columns& run, SensorId sensor, std::size_t row) {
  return {{instant_of(run.stamps[row]), static_cast<std::uint32_t>(run.logicals[row])},
          {sensor, static_cast<std::uint32_t>(run.sessions[row]), run.seqs[row]}};
}

std::size_t first_after(const RunColumns& run, const RangePosition& after) {
  std::size_t row = run.first_own();
  if (row < run.count && run.stamp(row) < after.stamp.instant)
    row = run.count_through(after.stamp.instant - 1ns);
  while (row < run.count && position_in(run, run.sensor, row) <= after) ++row;
  return row;
}

// Numbers the rows, and gives where each goes. They are dealt into buckets of time, in turn, so a
// bucket that has only one stamp is in order already. If sensors report together, every bucket is.
std::vector<std::uint32_t> places_of(std::vector<Part>& parts) {
  Instant first = Instant::max();
  Instant last = Instant::min();
  std::size_t count = 0;
  for (Part& part : parts) {
    part.number = std::exchange(count, count + part.count);
    first = std::min(first, instant_of(part.stamps[0]));
    last = std::max(last, instant_of(part.stamps[part.count - 1]));
  }
  struct Bucket {
    std::uint64_t stamp = 0;
    std::uint32_t next = 0;
    std::uint32_t mixed = 0;
  };
  std::vector<Bucket> buckets(std::clamp<std::size_t>(std::bit_ceil(count), 2, buckets_max));
  const std::uint64_t least = first.time_since_epoch().count();
  const int shift = std::bit_width((last.time_since_epoch().count() - least) / buckets.size());
  const auto bucket_of = [=, all = std::span(buckets)](std::uint64_t stamp) -> Bucket& {
    return all[(stamp - least) >> shift & (all.size() - 1)];
  };

  for (const Part& part : parts) {
    for_each(part, &Part::stamps, [=, counts = !is_zero(part.logicals)](auto, auto stamp) {
      Bucket& bucket = bucket_of(stamp);
      if (bucket.next++ == 0) bucket.stamp = stamp;
      if (bucket.stamp != stamp || counts) bucket.mixed = 1;
    });
  }
  for (std::uint32_t place = 0; Bucket & bucket : buckets)
    place += std::exchange(bucket.next, place);
  std::vector<std::uint32_t> places(count);
  for (const Part& part : parts) {
    for_each(part, &Part::stamps, [=, to = places.data()](auto number, auto stamp) {
      to[number] = bucket_of(stamp).next++;
    });
  }
  if (std::ranges::count(buckets, 1U, &Bucket::mixed) == 0) return places;

  // The stamp; and the logical count above the row's number.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> keys(count);
  for (const Part& part : parts) {
    for_each(part, &Part::stamps, [&](auto number, auto stamp) {
      keys[places[number]] = {stamp - least, number};
    });
    if (is_zero(part.logicals)) continue;
    for_each(part, &Part::logicals,
             [&](auto number, auto logical) { keys[places[number]].second |= logical << 32; });
  }
  for (std::uint32_t end = 0; const Bucket& bucket : buckets) {
    std::uint32_t place = std::exchange(end, bucket.next);
    if (bucket.mixed == 0) continue;
    std::sort(keys.begin() + place, keys.begin() + end);
    for (; place < end; ++place) places[keys[place].second & UINT32_MAX] = place;
  }
  return places;
}

// Copies items of `size` bytes, which lie end to end, each to `target_of` its place.
template <std::size_t step = 32, class TargetOf>
void deal(const std::uint8_t* from, std::size_t size, Places places, TargetOf target_of) {
  if (size < step) {
    if constexpr (step > 1) deal<step / 2>(from, size, places, target_of);
    return;
  }
  for (const std::uint32_t place : places) {
    std::uint8_t* const to = target_of(place);
    // NOLINTNEXTLINE(*-int-to-ptr): it may lie past the end.
    const auto* for_next_sensors = reinterpret_cast<void*>(std::bit_cast<std::uintptr_t>(to) + 128);
    if constexpr (step > 4) __builtin_prefetch(for_next_sensors, 1);
    for (std::size_t at = 0; at + step < size; at += step) std::memcpy(to + at, from + at, step);
    std::memcpy(to + size - step, from + size - step, step);
    from += size;
  }
}

// It is encoded as it lies, and then only the bytes that are left of it are put in order.
template <class Unsigned>
void put_column(Bytes& out, std::span<const Part> parts, Places places, Column Part::*which,
                std::uint8_t width_min = 0) {
  const auto is_as_first = [&](const Part& part) {
    return (part.*which).is_constant() && (part.*which).first == (parts[0].*which).first;
  };
  if (width_min == 0 && std::ranges::all_of(parts, is_as_first)) parts = parts.first(1);
  const std::size_t start = out.size();
  put_narrow_column<Unsigned>(out, width_min, [&](auto use) {
    for (const Part& part : parts) with_entries<Unsigned>(part, which, use);
  });
  with_width(out[start], [&]<class Packed>(Packed) {
    const auto packed = std::span(out).last(places.size() * sizeof(Packed));
    deal<sizeof(Packed)>(Bytes(packed.begin(), packed.end()).data(), sizeof(Packed), places,
                         [=](std::size_t place) { return packed.data() + place * sizeof(Packed); });
  });
}

// Numbers them in order of first use, to be canonical.
void put_layouts(Bytes& out, std::span<Part> parts, Places places,
                 std::span<const Layout> layouts) {
  std::vector<std::uint32_t> first_use(layouts.size(), UINT32_MAX);
  for (const Part& part : parts)
    first_use[part.layouts.first] = std::min(first_use[part.layouts.first], places[part.number]);
  std::map<std::uint32_t, std::size_t> used;
  for (std::size_t i = 0; i < layouts.size(); ++i) used[first_use[i]] = i;
  used.erase(UINT32_MAX);
  codec::Writer(out).put(static_cast<std::uint32_t>(used.size()));
  std::vector<std::uint32_t> numbers(layouts.size());
  for (std::uint32_t number = 0; const auto& [place, layout] : used) {
    put_layout(out, layouts[layout]);
    numbers[layout] = number++;
  }
  for (Part& part : parts) part.layouts.first = numbers[part.layouts.first];
}

// Where the values of the record at each place start, and where the last end.
std::vector<std::size_t> offsets_of(std::span<const Part> parts, Places places) {
  std::vector<std::size_t> offsets(places.size() + 1);
  for (const Part& part : parts) {
    for (const std::uint32_t place : places.subspan(part.number, part.count))
      offsets[place + 1] = part.record_size;
  }
  std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  return offsets;
}

// As `encode_records` has them.
VECTORISED void put_keys(Bytes& out, std::span<const Part> parts, Places places) {
  put_column<std::uint32_t>(out, parts, places, &Part::sensors, 1);
  put_column<std::uint32_t>(out, parts, places, &Part::sessions);
  put_column<std::uint64_t>(out, parts, places, &Part::seqs);
  put_column<std::uint64_t>(out, parts, places, &Part::stamps);
  put_column<std::uint32_t>(out, parts, places, &Part::logicals);
  put_column<std::uint64_t>(out, parts, places, &Part::leads);
  put_column<std::uint32_t>(out, parts, places, &Part::flags);
}

void put_values(Bytes& out, std::span<const Part> parts, Places places, ByteSpan values) {
  const auto put = [&](auto offset_of) {
    out.resize(out.size() + offset_of(places.size()));
    std::uint8_t* const to = out.data() + out.size() - offset_of(places.size());
    for (const Part& part : parts) {
      deal(values.data() + part.values_at, part.record_size,
           places.subspan(part.number, part.count),
           [=](std::size_t place) { return to + offset_of(place); });
    }
  };
  if (std::ranges::count(parts, parts[0].record_size, &Part::record_size) == std::ssize(parts))
    return put([size = parts[0].record_size](std::size_t place) { return place * size; });
  const std::vector<std::size_t> offsets = offsets_of(parts, places);
  put([offsets = offsets.data()](std::size_t place) { return offsets[place]; });
}

}  // namespace

const Interleaver::Shape& Interleaver::shape_of(const RunColumns& run) {
  const ChannelRun& wanted = run_for(plan_, run.sensor);
  const Layout& stored = *run.layout;
  const auto [found, is_new] = shapes_[&wanted].try_emplace(stored);
  Shape& shape = found->second;
  if (!is_new) return shape;
  std::vector<std::size_t> offsets{0};
  for (const Field& field : stored) offsets.push_back(offsets.back() + field.size);
  Layout kept;
  for (const PickedChannel& pick : picks_in(wanted, stored)) {
    shape.pieces.push_back(
        {kept.emplace_back(stored[pick.channel]), offsets[pick.channel], shape.size});
    shape.size += kept.back().size;
  }
  shape.layout = kept_.intern(kept);
  return shape;
}

void Interleaver::add(const RunColumns& run, const RangePosition& after) {
  const std::size_t first = first_after(run, after);
  if (first >= run.count) return;
  const std::size_t count = run.count - first;
  const Shape& shape = shape_of(run);
  const auto rows = [&](const Column& column) { return rows_of(column, first, run.count); };
  const std::size_t at = values_.size();
  if (parts_.empty()) {
    constexpr std::size_t likely_rows_min = 32;
    parts_.reserve(records_max_ / likely_rows_min);
    values_.reserve(std::min(records_max_ * shape.size, values_max_));
  }
  parts_.push_back({{raw(run.sensor)},
                    {shape.layout},
                    rows(run.stamps),
                    rows(run.leads),
                    rows(run.logicals),
                    rows(run.sessions),
                    rows(run.seqs),
                    rows(run.flags),
                    count,
                    0,
                    at,
                    shape.size});
  count_ += count;
  values_.resize(at + count * shape.size);
  for (const auto& [field, from, to] : shape.pieces) {
    copy_field(field, count, run.values.data() + from * run.count + first * field.size, field.size,
               values_.data() + at + to, shape.size);
  }
}

// Gives the position of the last record that is kept, unless all are.
std::optional<RangePosition> Interleaver::cut_to_limits(Places places) {
  if (count_ <= records_max_ && values_.size() <= values_max_) return std::nullopt;
  const std::vector<std::size_t> offsets = offsets_of(parts_, places);
  const auto kept = std::min<std::size_t>(
      records_max_, std::ranges::lower_bound(offsets, values_max_) - offsets.begin());
  if (kept >= count_) return std::nullopt;
  std::optional<RangePosition> last;
  for (Part& part : parts_) {
    const Places own = places.subspan(part.number, part.count);
    part.count = std::ranges::count_if(own, [=](std::size_t place) { return place < kept; });
    const auto sensor = static_cast<SensorId>(part.sensors.first);
    if (part.count > 0) last = std::max(last, {position_in(part, sensor, part.count - 1)});
  }
  std::erase_if(parts_, [](const Part& part) { return part.count == 0; });
  return last;
}

RangeAnswer Interleaver::finish() {
  if (parts_.empty()) return {SharedBytes(encoded(Records()))};
  const auto sensor_of = [](const Part& part) { return part.sensors.first; };
  if (!std::ranges::is_sorted(parts_, {}, sensor_of))
    std::ranges::stable_sort(parts_, {}, sensor_of);
  std::vector<std::uint32_t> places = places_of(parts_);
  const std::optional<RangePosition> last = cut_to_limits(places);
  if (last) places = places_of(parts_);

  constexpr std::size_t likely_key_size = 16;
  Bytes out;
  out.reserve(values_.size() + likely_key_size * places.size());
  codec::Writer(out).put(static_cast<std::uint32_t>(places.size()));
  put_keys(out, parts_, places);
  put_layouts(out, parts_, places, kept_.layouts);
  put_column<std::uint32_t>(out, parts_, places, &Part::layouts);
  put_values(out, parts_, places, values_);
  return {SharedBytes(std::move(out)), last};
}

}  // namespace freezeframe::storage
