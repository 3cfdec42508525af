#include "bench/check/verdict_runs.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <numeric>
#include <utility>

#include "base/vectorised.h"

namespace freezeframe::bench {
namespace {

constexpr std::size_t run_length_max = std::numeric_limits<std::uint16_t>::max();

// The columns of some verdicts.
struct Rows {
  explicit Rows(const Verdicts& all)
      : verdict(all.verdicts.data()),
        sensor(all.records.sensor.data()),
        seq(all.records.seq.data()),
        stamp(all.records.stamp.data()),
        logical(all.records.logical.data()),
        time(all.records.time.data()),
        flags(all.records.flags.data()) {}

  std::int64_t span(std::size_t row) const {
    return stamp[row].time_since_epoch().count() - time[row].time_since_epoch().count();
  }

  // Zero if it is saved, and either plain or corrected. It has no branch.
  std::uint64_t unusual(std::size_t row) const {
    const auto off = static_cast<std::uint64_t>(span(row));
    return raw(verdict[row]) | logical[row] | (flags[row] & flag::lifted) |
           ((flags[row] & flag::corrected) != 0 ? (off + (1U << 31)) >> 32 : off);
  }

  const Verdict* verdict;
  const SensorId* sensor;
  const std::uint64_t* seq;
  const Instant* stamp;
  const std::uint32_t* logical;
  const SensorTime* time;
  const std::uint32_t* flags;
};

// A bit for each of up to 64 rows, which is set unless that row goes on from the one before.
VECTORISED std::uint64_t find_breaks(Rows rows, std::size_t first, std::uint64_t count) {
  std::uint64_t breaks = 0;
  std::uint64_t unusual = 0;
  for (std::uint64_t nth = 0; nth < count; ++nth) {
    const std::size_t row = first + nth;
    const std::uint64_t unlike = (raw(rows.sensor[row]) ^ raw(rows.sensor[row - 1])) |
                                 (rows.flags[row] ^ rows.flags[row - 1]) |
                                 (rows.seq[row] - rows.seq[row - 1] - 1);
    breaks |= static_cast<std::uint64_t>(unlike != 0) << nth;
    unusual |= static_cast<std::uint64_t>(rows.unusual(row) != 0) << nth;
  }
  breaks |= unusual | unusual << 1 | (rows.unusual(first - 1) != 0 ? 1 : 0);
  return breaks & (UINT64_MAX >> (64 - count));
}

// Calls `change(correction, last)`, with room for what it keeps of that sensor's last.
template <class Change>
void change_corrections(VerdictRuns& runs, Change change) {
  boost::unordered_flat_map<SensorIndex, std::int64_t> last;
  auto correction = runs.corrections.begin();
  for (std::size_t run = 0; run < runs.outcome.size(); ++run) {
    if (runs.outcome[run] != Outcome::saved_and_corrected) continue;
    std::int64_t& its_last = last[runs.first_sensor[run]];
    for (Number nth = 0; nth < runs.sensor_count[run]; ++nth) change(*correction++, its_last);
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
  reserve(size.corrections, runs.corrections);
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
  const Rows rows(verdicts);
  std::size_t first = 0;
  const auto add_through = [&](std::size_t end) {
    const SensorIndex sensor = ids.index_of(rows.sensor[first]);
    for (std::size_t length = 0; first < end; first += length) {
      const auto number = static_cast<Number>(rows.seq[first]);
      length = std::min<std::size_t>(end - first, UINT8_MAX);
      if (rows.verdict[first] != Verdict::saved) {
        runs.add(sensor, number, outcome_of(rows.verdict[first]));
      } else if (rows.unusual(first) != 0) {
        runs.add(sensor, number, Outcome::saved_and_lifted);
        runs.lifts.push_back(Lift(verdicts.records, first).bits());
      } else if ((rows.flags[first] & flag::corrected) == 0) {
        add_plain(sensor, number, static_cast<std::uint32_t>(length), runs);
      } else {
        runs.add(sensor, number, Outcome::saved_and_corrected, static_cast<std::uint16_t>(length));
        for (std::size_t row = first; row < first + length; ++row)
          runs.corrections.push_back(static_cast<std::int32_t>(rows.span(row)));
      }
    }
  };
  for (std::size_t row = 1; row < verdicts.size(); row += 64) {
    std::uint64_t breaks = find_breaks(rows, row, std::min<std::size_t>(verdicts.size() - row, 64));
    for (; breaks != 0; breaks &= breaks - 1) add_through(row + std::countr_zero(breaks));
  }
  if (first < verdicts.size()) add_through(verdicts.size());
}

[[gnu::flatten]] void VerdictFolder::add(std::span<const SavedRun> saved, const IdTable& ids,
                                         VerdictRuns& runs) {
  for (const SavedRun& run : saved) {
    const SensorIndex sensor = ids.index_of(run.first.sensor);
    const std::uint32_t most = run.seq_step == 1 ? UINT8_MAX : 1;
    for (std::uint32_t nth = 0; nth < run.count; nth += most) {
      add_plain(sensor, static_cast<Number>(run.first.seq + nth * run.seq_step),
                std::min(run.count - nth, most), runs);
    }
  }
}

void VerdictFolder::add_plain(SensorIndex sensor, Number first, std::uint32_t length,
                              VerdictRuns& runs) {
  if (sensor >= rows_.size()) [[unlikely]] {
    rows_.resize(sensor + 1);
    begun_.resize(sensor / 64 + 1);
  }
  InARow& row = rows_[sensor];
  if (row.length == 0 || row.first + row.length != first || row.length + length > UINT8_MAX) {
    if (row.length > 0) runs.add_in_a_row(sensor, row.first, row.length);
    begun_[sensor / 64] |= std::uint64_t{1} << sensor % 64;
    row = {first, 0};
  }
  row.length += length;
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
  return lifted == lifts.size() && corrected == corrections.size() && rows == row_leads.size() &&
         rows == row_lengths.size();
}

}  // namespace freezeframe::bench
