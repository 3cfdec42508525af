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
    return span(row) | logical[row] | (flags[row] & Lift::stamping_flags);
  }
  std::uint64_t not_corrected(std::size_t row) const {
    return static_cast<std::uint64_t>(span(row) + (1LL << 31)) >> 32 | logical[row] |
           ((flags[row] & Lift::stamping_flags) ^ flag::corrected);
  }

  Outcome outcome(std::size_t row) const {
    if (verdict[row] != Verdict::saved || not_plain(row) == 0) return outcome_of(verdict[row]);
    return not_corrected(row) == 0 ? Outcome::saved_and_corrected : Outcome::saved_and_lifted;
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
    return streak(rows.most, [&](std::size_t row) {
      return rows.stray(row) | (rows.lead(row) + (1U << 15)) >> 16 | rows.not_corrected(row);
    });
  }
  if (outcome == outcome_of(Verdict::saved)) {
    return streak(rows.most,
                  [&](std::size_t row) { return rows.unlike(row) | rows.not_plain(row); });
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

void VerdictRuns::add_in_a_row(SensorIndex sensor, Number first, std::uint8_t length) {
  const bool follows = !outcome.empty() && outcome.back() == Outcome::saved_in_a_row &&
                       first_sensor.back() + sensor_count.back() == sensor &&
                       sensor_count.back() < run_length_max &&
                       std::in_range<std::int16_t>(std::int64_t{first} - number.back());
  if (!follows) add(sensor, first, Outcome::saved_in_a_row, 0);
  ++sensor_count.back();
  row_leads.push_back(static_cast<std::int16_t>(first - number.back()));
  row_lengths.push_back(length);
}

[[gnu::flatten]] void VerdictFolder::add(const Verdicts& verdicts, const IdTable& ids,
                                         VerdictRuns& runs) {
  constexpr std::size_t short_run = 8;
  const Rows all(verdicts, 0, {});
  for (std::size_t first = 0, count = verdicts.size(); first < count;) {
    const SensorIndex sensor = ids.index_of(all.sensor[first]);
    const auto number = static_cast<Number>(all.seq[first]);
    const std::size_t soon = first + short_run;
    const bool in_order =
        soon < count && raw(all.sensor[soon]) == raw(all.sensor[first]) + short_run;
    const Outcome what = all.outcome(first);
    if (what == outcome_of(Verdict::saved) &&
        !(in_order && all.seq[soon] == all.seq[first] && all.seq[first + 1] == all.seq[first])) {
      add_plain(sensor, number, runs);
      ++first;
      continue;
    }
    std::size_t length = 1;
    if (what == Outcome::saved_and_lifted) {
      runs.lifts.push_back(Lift(verdicts.records, first).bits());
    } else if (in_order) {
      const Rows rows(verdicts, first, std::span(ids.all()).subspan(sensor));
      length = run_of(rows, what);
      if (what == Outcome::saved_and_corrected) {
        const std::size_t before = runs.corrections.size();
        runs.corrections.resize(before + length);
        runs.leads.resize(before + length);
        note_corrections(rows, length, &runs.corrections[before], &runs.leads[before]);
      }
    } else if (what == Outcome::saved_and_corrected) {
      runs.corrections.push_back(static_cast<std::int32_t>(all.span(first)));
      runs.leads.push_back(0);
    }
    runs.add(sensor, number, what, static_cast<std::uint16_t>(length));
    first += length;
  }
}

void VerdictFolder::flush(VerdictRuns& runs) {
  for (std::size_t word = 0; word < begun_.size(); ++word) {
    for (std::uint64_t& bits = begun_[word]; bits != 0; bits &= bits - 1) {
      const auto sensor = static_cast<SensorIndex>(64 * word + std::countr_zero(bits));
      runs.add_in_a_row(sensor, rows_[sensor].first, std::exchange(rows_[sensor].length, 0));
    }
  }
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
