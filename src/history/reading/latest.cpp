#include "history/reading/latest.h"

#include "base/columns.h"
#include "base/flattened.h"
#include "base/latest_rows.h"
#include "wire/streak_ends.h"

namespace freezeframe::storage {
namespace {

constexpr Instant blank = Instant::min();

constexpr std::size_t cached_rows_max = 2048;

// A batch has few of many slow sensors, which do not fit the cache. Their ids have few gaps.
[[gnu::always_inline]] inline void prefetch(const Records& rows, SensorId sensor) {
  const std::size_t likely = raw(sensor) - raw(rows.sensor[0]);
  if (likely >= rows.size()) return;
  for_each_plain_column([&](auto column) { __builtin_prefetch(&(rows.*column)[likely], 1); });
  __builtin_prefetch(&rows.layout[likely]);
  __builtin_prefetch(rows.values.data() + rows.offset[likely], 1);
}

[[gnu::always_inline]] inline bool beats(const Record& record, const Records& rows,
                                         std::size_t place) {
  if (record.stamp.instant != rows.stamp[place]) return record.stamp.instant > rows.stamp[place];
  return std::tuple(record.stamp.instant, record.stamp.logical, record.key.session,
                    record.key.seq) > rows.rank(place);
}

[[gnu::always_inline]] inline void overwrite(Records& rows, std::size_t place,
                                             const Record& record) {
  rows.session[place] = record.key.session;
  rows.seq[place] = record.key.seq;
  rows.stamp[place] = record.stamp.instant;
  rows.logical[place] = record.stamp.logical;
  rows.time[place] = record.time;
  rows.flags[place] = record.flags;
  copy_values(rows.values.data() + rows.offset[place], record.values.data(), record.values.size());
}

// The first streak from `i` on whose sensor has no row that is later than the whole sheet.
[[gnu::noinline]] std::size_t next_contender(const Sheet& sheet, std::size_t i,
                                             const Records& rows) {
  for (std::size_t place = SIZE_MAX; i < sheet.size(); ++i) {
    const SensorId sensor = sheet.sensor(i);
    place = place_of(rows.sensor, sensor, place + 1);
    if (place == rows.size() || rows.sensor[place] != sensor ||
        rows.stamp[place] <= sheet.greatest())
      break;
  }
  return i;
}

}  // namespace

// `for_each(consider)` calls `consider(sensor, stamp, get)` for each candidate. `get()` gives the
// record, if any, which is stamped no later than `stamp`, and is called only if that might win.
template <class ForEach>
FLATTENED void Latest::offer_each(const Selection& selection, Records& unplaced, ForEach for_each) {
  const Layout* last_layout = nullptr;
  std::uint32_t layout = 0;
  std::size_t guess = 0;
  for_each([&](SensorId sensor, Instant stamp, auto get) {
    const std::size_t place = place_of(rows_.sensor, sensor, guess);
    const bool known = place < rows_.size() && rows_.sensor[place] == sensor;
    guess = place + 1;
    if (known ? stamp < rows_.stamp[place] : !selects(selection, sensor)) return;
    const std::optional<Record> found = get();
    if (!found || (known && !beats(*found, rows_, place))) return;
    const Record& record = *found;
    if (record.layout != last_layout) layout = rows_.intern(*(last_layout = record.layout));
    if (known && layout == rows_.layout[place]) return overwrite(rows_, place, record);
    unplaced.push_back(Record(record));  // A copy, so that the record can stay in registers.
  });
}

void Latest::offer(const Records& records, Instant through, const Selection& selection) {
  Records newcomers;
  offer_each(selection, newcomers, [&](auto consider) {
    for (std::size_t row = 0; row < records.size(); ++row) {
      if (records.stamp[row] > through) continue;
      const bool next_is_later = row + 1 < records.size() &&
                                 records.sensor[row + 1] == records.sensor[row] &&
                                 records.stamp[row + 1] > records.stamp[row];
      if (next_is_later && records.stamp[row + 1] <= through) continue;
      consider(records.sensor[row], records.stamp[row], [&] { return records[row]; });
    }
  });
  admit(newcomers);
}

void Latest::offer(const BatchView& batch, Instant through, const Selection& selection) {
  Records newcomers;
  offer(batch, through, selection, newcomers);
  admit(newcomers);
}

void Latest::offer(const BatchView& batch, Instant through, const Selection& selection,
                   Records& newcomers) {
  offer_in_place(batch, through, selection, newcomers);
  if (2 * newcomers.size() > rows_.size()) admit(newcomers);
}

void Latest::offer_in_place(const BatchView& batch, Instant through, const Selection& selection,
                            Records& newcomers) {
  offer_each({}, newcomers, [&](auto consider) {
    const auto latest_of = [through](const Streak& streak) -> std::optional<Record> {
      const std::uint32_t count = streak.count_through(through);
      return count == 0 ? std::nullopt : std::optional(streak[count - 1]);
    };
    if (selection) {
      return batch.for_each_streak(selection, [&](const Streak& streak) {
        consider(streak.sensor, through, [&] { return latest_of(streak); });
      });
    }
    const bool cached = rows_.size() <= cached_rows_max;
    for (const Sheet& sheet : batch.sheets()) {
      if (sheet.least() > through) continue;
      // If its first sensor has a later record, most have, and need nothing else of their streaks.
      const std::size_t first = place_of(rows_.sensor, sheet.sensor(0), 0);
      if (cached && first < rows_.size() && rows_.stamp[first] > sheet.greatest()) {
        for (std::size_t i = 0; (i = next_contender(sheet, i, rows_)) < sheet.size(); ++i)
          consider(sheet.sensor(i), sheet.greatest(), [&] { return latest_of(sheet[i]); });
        continue;
      }
      for (StreakEnds ends(sheet, through); ends.next();) {
        for (std::size_t i = 0; i < ends.size(); ++i) {
          __builtin_prefetch(ends.last_values(i));
          if (!cached) prefetch(rows_, ends.sensor(i));
        }
        for (std::size_t i = 0; i < ends.size(); ++i) {
          if (ends.first_stamp(i) > through) continue;
          consider(ends.sensor(i), ends.last_stamp(i), [&] { return ends.last(i); });
        }
      }
    }
  });
}

// New sensors, or new layouts, move the other rows, so the table is built again.
[[gnu::noinline]] void Latest::admit(Records& newcomers) {
  if (newcomers.empty()) return;
  const std::size_t sorted = rows_.size();
  rows_.append(newcomers, 0, newcomers.size());
  newcomers.clear();
  rows_ = pick(latest_rows(rows_, sorted));
}

std::size_t Latest::bytes() const {
  constexpr std::size_t row_bytes = 52;
  return row_bytes * rows_.size() + rows_.values.size();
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
    if (least == blank) break;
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
