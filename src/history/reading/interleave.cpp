#include "history/reading/interleave.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>

#include "base/columns.h"
#include "base/host.h"

namespace freezeframe::storage {
namespace {

// With more, the counts would leave the first-level cache.
constexpr std::size_t buckets_max = 1 << 12;

// What is kept of the records of one layout and one choice of channels.
struct Shape {
  struct Piece {
    Field field;
    std::size_t from = 0;  // Its offset in a stored record,
    std::size_t to = 0;    // and in a kept one.
  };

  Shape(const ChannelRun& wanted, const Layout& stored, Records& table) {
    std::vector<std::size_t> offsets{0};
    for (const Field& field : stored) offsets.push_back(offsets.back() + field.size);
    Layout kept;
    for (const PickedChannel& pick : picks_in(wanted, stored)) {
      pieces.push_back({kept.emplace_back(stored[pick.channel]), offsets[pick.channel], size});
      size += kept.back().size;
    }
    layout = table.intern(kept);
  }

  std::vector<Piece> pieces;
  std::size_t size = 0;
  std::uint32_t layout = 0;
};

// The rows of a run from `first` on. All parts' rows are numbered in turn, and its from `number`.
struct Part {
  const RunColumns* run = nullptr;
  const Shape* shape = nullptr;
  std::size_t first = 0;
  std::size_t number = 0;

  // Calls `use(number, entry)` for each row.
  template <class Use>
  void for_each(Column RunColumns::*which, Use use) const {
    const Column& column = run->*which;
    const std::size_t end = number + run->count - first;
    if (column.is_line()) {
      for (std::uint64_t i = number, entry = column[first], step = column.step; i < end; ++i)
        use(i, std::exchange(entry, entry + step));
      return;
    }
    const std::uint64_t* entry = &column.entries[first];
    for (std::size_t i = number; i < end; ++i) use(i, *entry++);
  }
};

bool is_zero(const Column& column) { return column.is_constant() && column.first == 0; }

std::size_t first_after(const RunColumns& run, const RangePosition& after) {
  const auto position = [&](std::size_t row) {
    return RangePosition{
        {run.stamp(row), static_cast<std::uint32_t>(run.logicals[row])},
        {run.sensor, static_cast<std::uint32_t>(run.sessions[row]), run.seqs[row]}};
  };
  std::size_t row = std::max(run.count_through(after.stamp.instant - 1ns), run.first_own());
  while (row < run.count && position(row) <= after) ++row;
  return row;
}

// Where each row goes. They are dealt into buckets of time, in turn, so a bucket that has only one
// stamp is in order already. If sensors report together, every bucket is.
std::vector<std::uint32_t> places_of(const std::vector<Part>& parts, std::size_t count) {
  Instant first = Instant::max();
  Instant last = Instant::min();
  for (const Part& part : parts) {
    first = std::min(first, part.run->stamp(part.first));
    last = std::max(last, part.run->stamp(part.run->count - 1));
  }
  const std::uint64_t least = first.time_since_epoch().count();
  const std::size_t buckets = std::clamp<std::size_t>(std::bit_ceil(count), 2, buckets_max);
  const int shift = std::bit_width((last.time_since_epoch().count() - least) / buckets);
  const auto bucket_of = [=](std::uint64_t stamp) {
    return (stamp - least) >> shift & (buckets - 1);
  };

  std::vector<std::uint32_t> next(buckets);
  std::vector<std::uint64_t> stamps(buckets);
  std::vector<std::uint16_t> mixed(buckets);
  for (const Part& part : parts) {
    part.for_each(&RunColumns::stamps,
                  [&, bucket_of, counts = !is_zero(part.run->logicals)](auto, auto stamp) {
                    const std::size_t bucket = bucket_of(stamp);
                    const bool differs = std::exchange(stamps[bucket], stamp) != stamp;
                    mixed[bucket] |= (next[bucket]++ > 0 && differs) || counts ? 1 : 0;
                  });
  }
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  std::vector<std::uint32_t> places(count);
  for (const Part& part : parts) {
    part.for_each(&RunColumns::stamps, [&, bucket_of](auto number, auto stamp) {
      places[number] = next[bucket_of(stamp)]++;
    });
  }
  if (std::ranges::count(mixed, 1) == 0) return places;

  // The stamp; and the logical count above the row's number.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> keys(count);
  for (const Part& part : parts) {
    part.for_each(&RunColumns::stamps, [&](auto number, auto stamp) {
      keys[places[number]] = {stamp - least, number};
    });
    if (is_zero(part.run->logicals)) continue;
    part.for_each(&RunColumns::logicals,
                  [&](auto number, auto logical) { keys[places[number]].second |= logical << 32; });
  }
  for (std::uint32_t bucket = 0, place = 0; bucket < buckets; place = next[bucket++]) {
    if (mixed[bucket] == 0) continue;
    std::sort(keys.begin() + place, keys.begin() + next[bucket]);
    for (; place < next[bucket]; ++place) places[keys[place].second & UINT32_MAX] = place;
  }
  return places;
}

void put_keys(const Part& part, const std::uint32_t* places, std::size_t start, Records& into) {
  const auto put = [&](auto& to, Column RunColumns::*which) {
    if (is_zero(part.run->*which)) return;
    part.for_each(which,
                  [=, to = &to[start]](auto number, auto entry) { to[places[number]] = entry; });
  };
  put(into.logical, &RunColumns::logicals);
  put(into.session, &RunColumns::sessions);
  put(into.seq, &RunColumns::seqs);
  put(into.flags, &RunColumns::flags);
  part.for_each(&RunColumns::stamps, [=, to = &into.stamp[start], sensors = &into.sensor[start],
                                      sensor = part.run->sensor](auto number, auto stamp) {
    const std::uint32_t place = places[number];
    to[place] = Instant(Duration(stamp));
    sensors[place] = sensor;
  });
  part.for_each(&RunColumns::leads,
                [=, to = &into.time[start], stamps = &into.stamp[start]](auto number, auto lead) {
                  const std::uint32_t place = places[number];
                  to[place] = SensorTime(Duration(lead + stamps[place].time_since_epoch().count()));
                });
}

// `targets` are where its rows' values go.
void put_values(const Part& part, std::span<std::uint8_t* const> targets) {
  for (const Shape::Piece piece : part.shape->pieces) {
    const std::size_t size = piece.field.size;
    const std::uint8_t* from = &part.run->values[piece.from * part.run->count + part.first * size];
    for (std::size_t i = 0; is_bytes(piece.field.type) && i < targets.size(); ++i)
      std::copy_n(from + i * size, size, targets[i] + piece.to);
    with_bits_of(piece.field, [=]<class Bits>(Bits) {
      for (std::size_t i = 0; i < targets.size(); ++i)
        store(targets[i] + piece.to, load<Bits>(from + i * sizeof(Bits)));
    });
  }
}

}  // namespace

void append_interleaved(std::span<const RunColumns> runs, const RangePosition& after,
                        const ChannelPlan& plan, Records& into) {
  std::map<std::pair<const ChannelRun*, const Layout*>, Shape> shapes;
  std::vector<Part> parts;
  for (const RunColumns& run : runs) {
    const std::size_t first = first_after(run, after);
    if (first == run.count) continue;
    const ChannelRun& wanted = run_for(plan, run.sensor);
    const auto shape = shapes.try_emplace({&wanted, run.layout}, wanted, *run.layout, into).first;
    parts.push_back({&run, &shape->second, first});
  }
  std::ranges::stable_sort(parts, {}, [](const Part& part) { return part.run->sensor; });
  std::size_t count = 0;
  for (Part& part : parts) part.number = std::exchange(count, count + part.run->count - part.first);
  if (count == 0) return;
  const std::vector<std::uint32_t> places = places_of(parts, count);
  const auto places_in = [&](const Part& part) {
    return std::span(places).subspan(part.number, part.run->count - part.first);
  };

  const std::size_t start = into.size();
  for_each_plain_column([&](auto column) { (into.*column).resize(start + count); });
  into.layout.resize(start + count);
  into.offset.resize(start + count);
  for (const Part& part : parts) {
    put_keys(part, places.data(), start, into);
    if (part.shape->layout == 0) continue;
    for (const std::uint32_t place : places_in(part))
      into.layout[start + place] = part.shape->layout;
  }
  std::vector<std::size_t> sizes;
  std::ranges::transform(into.layouts, std::back_inserter(sizes), size_of);
  std::size_t end = into.values.size();
  for (std::size_t row = start; row < start + count; end += sizes[into.layout[row++]])
    into.offset[row] = end;
  into.values.resize(end);
  std::vector<std::uint8_t*> targets;
  for (const Part& part : parts) {
    targets.resize(places_in(part).size());
    std::ranges::transform(places_in(part), targets.begin(),
                           [values = into.values.data(), offsets = &into.offset[start]](
                               auto place) { return values + offsets[place]; });
    put_values(part, targets);
  }
}

}  // namespace freezeframe::storage
