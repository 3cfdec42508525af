#include "bench/check/verdict_runs.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <numeric>
#include <utility>

#include "base/vectorised.h"
#include "bench/load/run_length.h"

namespace freezeframe::bench {
namespace {

constexpr std::size_t run_length_max = std::numeric_limits<std::uint16_t>::max();

// The rows of some verdicts from one on, beside the sensors that would make them a run.
struct Rows {
  Rows(const Verdicts& all, std::size_t first, std::span<const SensorId> consecutive)
      : most(std::min({consecutive.size(), all.size() - first, run_length_max})),
        ids(consecutive.data()),
        verdict(&all.verdicts[first]),
        sensor(&all.records.sensor[first]),
        seq(&all.records.seq[first]),
        stamp(&all.records.stamp[first]),
        logical(&all.records.logical[first]),
        time(&all.records.time[first]),
        flags(&all.records.flags[first]) {}

  std::int64_t span(std::size_t row) const {
    return stamp[row].time_since_epoch().count() - time[row].time_since_epoch().count();
  }
  std::uint64_t lead(std::size_t row) const { return seq[row] - seq[0]; }

  // Each is zero if the row is of the next sensor, and has the first's verdict; if, further, it has
  // the first's number; and so on.
  std::uint64_t stray(std::size_t row) const {
    return (raw(sensor[row]) ^ raw(ids[row])) | (raw(verdict[row]) ^ raw(verdict[0]));
  }
  std::uint64_t unlike(std::size_t row) const { return stray(row) | lead(row); }
  std::uint64_t not_plain(std::size_t row) const {
    return unlike(row) | span(row) | logical[row] | (flags[row] & Lift::stamping_flags);
  }
  std::uint64_t not_corrected(std::size_t row) const {
    return stray(row) | (lead(row) + (1U << 15)) >> 16 |
           static_cast<std::uint64_t>(span(row) + (1LL << 31)) >> 32 | logical[row] |
           ((flags[row] & Lift::stamping_flags) ^ flag::corrected);
  }

  std::size_t most;
  const SensorId* ids;
  const Verdict* verdict;
  const SensorId* sensor;
  const std::uint64_t* seq;
  const Instant* stamp;
  const std::uint32_t* logical;
  const SensorTime* time;
  const std::uint32_t* flags;
};

VECTORISED std::size_t run_of(const Rows& rows, Outcome outcome) {
  if (outcome == Outcome::saved_and_corrected) {
    return streak(rows.most, [&](std::size_t row) { return rows.not_corrected(row); });
  }
  if (outcome == outcome_of(Verdict::saved)) {
    return streak(rows.most, [&](std::size_t row) { return rows.not_plain(row); });
  }
  return streak(rows.most, [&](std::size_t row) { return rows.unlike(row); });
}

VECTORISED void note_corrections(Rows rows, std::size_t length, std::int32_t* __restrict spans,
                                 std::int16_t* __restrict leads) {
  for (std::size_t row = 0; row < length; ++row) {
    spans[row] = static_cast<std::int32_t>(rows.span(row));
    leads[row] = static_cast<std::int16_t>(rows.lead(row));
  }
}

Outcome first_outcome_of(const Rows& rows) {
  if (rows.verdict[0] != Verdict::saved || rows.not_plain(0) == 0)
    return outcome_of(rows.verdict[0]);
  return rows.not_corrected(0) == 0 ? Outcome::saved_and_corrected : Outcome::saved_and_lifted;
}

// Consecutive records of one sensor.
struct InARow {
  Number first = 0;
  std::uint8_t length = 0;
};

void add_row(VerdictRuns& runs, SensorIndex sensor, InARow row) {
  const bool follows = !runs.outcome.empty() && runs.outcome.back() == Outcome::saved_in_a_row &&
                       runs.first_sensor.back() + runs.sensor_count.back() == sensor &&
                       runs.sensor_count.back() < run_length_max &&
                       std::in_range<std::int16_t>(std::int64_t{row.first} - runs.number.back());
  if (!follows) runs.add(sensor, row.first, Outcome::saved_in_a_row, 0);
  ++runs.sensor_count.back();
  runs.row_leads.push_back(static_cast<std::int16_t>(row.first - runs.number.back()));
  runs.row_lengths.push_back(row.length);
}

// Calls `change(correction, last)`, with room for what it keeps of that sensor's last.
template <class Change>
void change_corrections(VerdictRuns& runs, Change change) {
  boost::unordered_flat_map<SensorIndex, std::int64_t> last;
  auto correction = runs.corrections.begin();
  for (std::size_t run = 0; run < runs.outcome.size(); ++run) {
    if (runs.outcome[run] != Outcome::saved_and_corrected) continue;
    for (SensorIndex offset = 0; offset < runs.sensor_count[run]; ++offset) {
      change(*correction++, last[runs.first_sensor[run] + offset]);
    }
  }
}

}  // namespace

void VerdictRuns::take_differences() {
  has_differences = true;
  change_corrections(*this, [](std::int32_t& correction, std::int64_t& last) {
    correction =
        static_cast<std::int32_t>(std::int64_t{correction} - std::exchange(last, correction));
  });
}

void VerdictRuns::undo_differences() {
  if (!std::exchange(has_differences, false)) return;
  change_corrections(*this, [](std::int32_t& correction, std::int64_t& last) {
    last = correction = static_cast<std::int32_t>(correction + last);
  });
}

VerdictRuns VerdictRuns::with_room(Size size) {
  VerdictRuns runs;
  const auto reserve = [](std::size_t count, auto&... columns) {
    (columns.reserve(count * 3 / 2), ...);
  };
  reserve(size.runs, runs.first_sensor, runs.sensor_count, runs.number, runs.outcome);
  reserve(size.corrections, runs.corrections, runs.leads);
  return runs;
}

void VerdictRuns::add_saved(SensorIndex sensor, Number of, Lift lift) {
  if (lift == Lift{}) return add(sensor, of, outcome_of(Verdict::saved));
  add(sensor, of, Outcome::saved_and_lifted);
  lifts.push_back(lift.bits());
}

[[gnu::flatten]] void VerdictRuns::add(const Verdicts& verdicts, const IdTable& ids) {
  const Records& records = verdicts.records;
  for (std::size_t first = 0; first < verdicts.size();) {
    const SensorIndex sensor = ids.index_of(records.sensor[first]);
    // Where records come in no order this is all, and it has to be quick.
    const std::size_t next = first + 1;
    if (next < records.size() && raw(records.sensor[next]) != raw(records.sensor[first]) + 1 &&
        Lift(records, first) == Lift{}) {
      add(sensor, static_cast<Number>(records.seq[first]), outcome_of(verdicts.verdicts[first]));
      first = next;
      continue;
    }
    const Rows rows(verdicts, first, std::span(ids.all()).subspan(sensor));
    const Outcome what = first_outcome_of(rows);
    const bool alone = what == Outcome::saved_and_lifted || rows.most == 1 || rows.stray(1) != 0;
    const std::size_t length = alone ? 1 : run_of(rows, what);
    add(sensor, static_cast<Number>(rows.seq[0]), what, static_cast<std::uint16_t>(length));
    if (what == Outcome::saved_and_lifted) lifts.push_back(Lift(records, first).bits());
    if (what == Outcome::saved_and_corrected) {
      const std::size_t before = corrections.size();
      corrections.resize(before + length);
      leads.resize(before + length);
      note_corrections(rows, length, &corrections[before], &leads[before]);
    }
    first += length;
  }
}

void VerdictRuns::fold() {
  constexpr Outcome saved = outcome_of(Verdict::saved);
  constexpr std::size_t short_run = 16;
  const std::size_t records =
      std::accumulate(sensor_count.begin(), sensor_count.end(), std::size_t{0});
  if (records >= short_run * outcome.size()) return;

  const auto [least, most] = std::ranges::minmax(first_sensor);
  std::vector<InARow> rows(most - least + std::ranges::max(sensor_count));
  VerdictRuns folded{
      .lifts = std::move(lifts), .corrections = std::move(corrections), .leads = std::move(leads)};
  for (std::size_t run = 0; run < outcome.size(); ++run) {
    const SensorIndex first = first_sensor[run];
    if (outcome[run] != saved) {
      folded.add(first, number[run], outcome[run], sensor_count[run]);
      continue;
    }
    for (SensorIndex sensor = first; sensor < first + sensor_count[run]; ++sensor) {
      InARow& row = rows[sensor - least];
      if (row.length == 0 || row.first + row.length != number[run] || row.length == UINT8_MAX) {
        if (row.length > 0) add_row(folded, sensor, row);
        row = {number[run], 0};
      }
      ++row.length;
    }
  }
  for (SensorIndex offset = 0; offset < rows.size(); ++offset) {
    if (rows[offset].length > 0) add_row(folded, least + offset, rows[offset]);
  }
  *this = std::move(folded);
}

bool VerdictRuns::well_formed() const {
  if (first_sensor.size() != outcome.size() || sensor_count.size() != outcome.size() ||
      number.size() != outcome.size()) {
    return false;
  }
  std::size_t lifted = 0;
  std::size_t corrected = 0;
  std::size_t rows = 0;
  for (std::size_t run = 0; run < outcome.size(); ++run) {
    const Outcome what = outcome[run];
    if (what > outcome_of(Verdict::unknown) && what < Outcome::saved_in_a_row) return false;
    if (what == Outcome::saved_in_a_row) rows += sensor_count[run];
    if (what == Outcome::saved_and_lifted) lifted += sensor_count[run];
    if (what == Outcome::saved_and_corrected) corrected += sensor_count[run];
  }
  return lifted == lifts.size() && corrected == corrections.size() && corrected == leads.size() &&
         rows == row_leads.size() && rows == row_lengths.size();
}

}  // namespace freezeframe::bench
