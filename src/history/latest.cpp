#include "history/latest.h"

#include <boost/container/small_vector.hpp>
#include <numeric>

#include "base/bytes.h"
#include "base/columns.h"
#include "base/vectorised.h"

namespace freezeframe::storage {
namespace {

constexpr Instant blank = Instant::min();

constexpr std::uint32_t prefetch_ahead = 8;

// Sensors with phases of their own come in no order, and thousands do not fit the cache.
[[gnu::always_inline]] inline void prefetch(const Records& rows, SensorId sensor) {
  constexpr std::size_t cached_rows_max = 1024;
  if (rows.size() <= cached_rows_max) return;
  const std::size_t likely = raw(sensor) - raw(rows.sensor[0]);
  if (likely >= rows.size()) return;
  __builtin_prefetch(&rows.sensor[likely]);
  __builtin_prefetch(&rows.stamp[likely], 1);
  __builtin_prefetch(&rows.layout[likely]);
  __builtin_prefetch(&rows.offset[likely]);
}

// Whether every record is of a sensor in [first, first + count), and older than all of `stamps`.
VECTORISED bool all_older(const Records& records, std::uint32_t first, std::size_t count,
                          const std::vector<Instant>& stamps) {
  std::uint32_t furthest = 0;
  for (const SensorId sensor : records.sensor) furthest = std::max(furthest, raw(sensor) - first);
  auto newest = Duration::min().count();
  for (const Instant& stamp : records.stamp)
    newest = std::max(newest, stamp.time_since_epoch().count());
  auto oldest = Duration::max().count();
  for (const Instant& stamp : stamps) oldest = std::min(oldest, stamp.time_since_epoch().count());
  return furthest < count && newest < oldest;
}

}  // namespace

void Latest::offer(const Records& records, Instant through, const Selection& selection) {
  if (!selection && take_whole(records, through)) return;
  boost::container::small_vector<std::uint32_t, 8> layouts;
  for (const Layout& layout : records.layouts) layouts.push_back(rows_.intern(layout));

  std::vector<std::uint32_t> unplaced;
  std::size_t guess = 0;
  // Backwards, so that a sensor's newest record is copied and the others lose at a glance.
  for (std::uint32_t row = records.size(); row-- > 0;) {
    if (row >= prefetch_ahead) prefetch(rows_, records.sensor[row - prefetch_ahead]);
    if (records.stamp[row] > through) continue;
    const SensorId sensor = records.sensor[row];
    const std::size_t place = place_of(rows_.sensor, sensor, guess);
    if (place == rows_.size() || rows_.sensor[place] != sensor) {
      if (selects(selection, sensor)) unplaced.push_back(row);
      continue;
    }
    guess = place - 1;
    if (records.stamp[row] <= rows_.stamp[place] && records.rank(row) <= rows_.rank(place))
      continue;
    if (layouts[records.layout[row]] == rows_.layout[place]) {
      overwrite(place, records, row);
    } else {
      unplaced.push_back(row);
    }
  }
  if (!unplaced.empty()) admit(records, unplaced);
}

void Latest::offer_newest_first(std::span<const std::shared_ptr<const Records>> tables,
                                Instant through, const Selection& selection) {
  for (; !tables.empty(); tables = tables.first(tables.size() - 1)) {
    if (!supersedes(*tables.back())) offer(*tables.back(), through, selection);
  }
}

// It can tell only if its ids have no gaps, and it is worth asking only about a large table.
bool Latest::supersedes(const Records& records) const {
  if (rows_.empty() || 4 * records.size() < rows_.size()) return false;
  const std::uint32_t first = raw(rows_.sensor.front());
  return raw(rows_.sensor.back()) - first == rows_.size() - 1 &&
         all_older(records, first, rows_.size(), rows_.stamp);
}

// Sensors that report in step give a batch that is the next picture, and can be copied by column.
bool Latest::take_whole(const Records& records, Instant through) {
  if (records.sensor != rows_.sensor) return false;
  bool newer = true;
  for (std::size_t row = 0; row < records.size(); ++row) {
    newer &= records.stamp[row] > rows_.stamp[row] && records.stamp[row] <= through;
  }
  if (newer) rows_ = records;
  return newer;
}

[[gnu::flatten]] inline void Latest::overwrite(std::size_t place, const Records& records,
                                               std::size_t row) {
  for_each_changing_column([&](auto column) { (rows_.*column)[place] = (records.*column)[row]; });
  std::ranges::copy(records.values_of(row), rows_.values.data() + rows_.offset[place]);
}

// New sensors, or new layouts, move the other rows, so the table is built again.
void Latest::admit(const Records& records, std::span<const std::uint32_t> rows) {
  rows_.append(records, rows);
  std::vector<std::uint32_t> order(rows_.size());
  std::iota(order.begin(), order.end(), 0);
  const auto before = [this](std::uint32_t a, std::uint32_t b) {
    if (rows_.sensor[a] != rows_.sensor[b]) return rows_.sensor[a] < rows_.sensor[b];
    return rows_.rank(a) > rows_.rank(b);
  };
  const auto added = order.end() - std::ssize(rows);
  std::sort(added, order.end(), before);
  std::inplace_merge(order.begin(), added, order.end(), before);
  const auto same_sensor = [this](std::uint32_t a, std::uint32_t b) {
    return rows_.sensor[a] == rows_.sensor[b];
  };
  order.erase(std::unique(order.begin(), order.end(), same_sensor), order.end());
  rows_ = pick(order);
}

Records Latest::pick(std::span<const std::uint32_t> places) const {
  Records picked;
  picked.append(rows_, places);
  return picked;
}

Latest Latest::only(const Selection& selection) const {
  if (!selection) return *this;
  std::vector<std::uint32_t> places;
  std::size_t guess = 0;
  for (const SensorId sensor : *selection) {
    guess = place_of(rows_.sensor, sensor, guess);
    if (guess < rows_.size() && rows_.sensor[guess] == sensor) places.push_back(guess++);
  }
  return Latest(pick(places));
}

Latest Latest::without(std::span<const Omission> omissions) const {
  std::vector<std::uint32_t> places;
  std::uint32_t place = 0;
  for (const auto& [first, last, through] : omissions) {
    for (; place < rows_.size() && rows_.sensor[place] <= last; ++place) {
      if (rows_.sensor[place] < first || rows_.stamp[place] > through) places.push_back(place);
    }
  }
  for (; place < rows_.size(); ++place) places.push_back(place);
  return Latest(pick(places));
}

std::vector<SensorId> Latest::blank_after(Instant at) {
  std::vector<SensorId> blanked;
  for (std::size_t place = 0; place < rows_.size(); ++place) {
    if (rows_.stamp[place] <= at) continue;
    rows_.stamp[place] = blank;
    blanked.push_back(rows_.sensor[place]);
  }
  return blanked;
}

Instant Latest::least_stamp(const std::vector<SensorId>& sensors) const {
  Instant least = Instant::max();
  std::size_t guess = 0;
  for (const SensorId sensor : sensors) {
    guess = place_of(rows_.sensor, sensor, guess);
    least = std::min(least, rows_.stamp[guess++]);
  }
  return least;
}

void Latest::drop_blanks() {
  std::vector<std::uint32_t> places;
  for (std::uint32_t place = 0; place < rows_.size(); ++place) {
    if (rows_.stamp[place] != blank) places.push_back(place);
  }
  if (places.size() < rows_.size()) rows_ = pick(places);
}

}  // namespace freezeframe::storage
