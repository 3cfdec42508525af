// How runs get from one table to another, or back from a batch, with next to no work for each row.
#include <numeric>

#include "base/check.h"
#include "gateway/records/run_table.h"

namespace freezeframe::gateway {

void RunTable::make_room(std::size_t rows, std::size_t runs, std::size_t cell_bytes) {
  CHECK(run_order_.empty(), "nothing is added to a table that has been encoded");
  CHECK(cells_used_ + cell_bytes <= UINT32_MAX && run_count_ + runs <= 1 << 24,
        "a table is far larger than any batch or parcel");
  const auto lengthen = [](auto& column, std::size_t needed, std::size_t spare) {
    if (needed > column.size()) column.resize(needed + needed / 4 + spare);
  };
  lengthen(rows_, size_ + rows, 8);
  lengthen(runs_, run_count_ + runs, 8);
  lengthen(cells_, cells_used_ + cell_bytes, 512);
  row_room_ = rows_.size();
}

// The caller fills its cells.
RunTable::Run& RunTable::add_whole(const Run& run, std::uint32_t count) {
  const std::size_t size = cell_size(run);
  make_room(count, 1, count * size);
  std::iota(&rows_[size_], &rows_[size_] + count, run_count_ << 8);
  size_ += count;
  bytes_ += run_bytes + count * (row_bytes + size - values_at);
  Run& added = runs_[run_count_++] = run;
  added.cell = take_cells(count * size);
  return added;
}

void RunTable::add(const Streak& streak, std::uint32_t layout, const std::uint64_t* tickets) {
  CHECK(streak.count <= RunEnd::count_max, "a streak that was a run is no longer than one");
  Run& run = add_whole({.sensor = streak.sensor,
                        .session = streak.session,
                        .logical = streak.logical,
                        .flags = streak.flags,
                        .layout = layout},
                       streak.count);
  const std::array lines{streak.seqs, streak.stamps, streak.times};
  for (std::size_t line = 0; line < streak_lines; ++line) {
    run.first[line] = lines[line].first;
    run.step[line] = static_cast<std::uint32_t>(lines[line].step);
  }
  const std::size_t size = streak.values_size;
  const bool wobbly = std::ranges::any_of(lines, &Line::wobble);
  std::uint8_t* cell = &cells_[run.cell];
  for (std::uint32_t nth = 0; nth < streak.count; ++nth, cell += values_at + size) {
    Wobbles wobbles = 0;
    for (std::size_t line = 0; wobbly && line < streak_lines; ++line) {
      if (lines[line].wobble == nullptr) continue;
      wobbles |= Wobbles{static_cast<std::uint8_t>(lines[line].wobble[nth])} << (8 * line);
      any_wobbles_ |= wobbles;
    }
    store(cell, tickets[nth]);
    store(cell + wobbles_at, wobbles);
    copy_values(cell + values_at, streak.values + nth * size, size);
  }
}

void RunTable::add_causes(std::span<const Token> causes, std::span<const std::uint32_t> effects) {
  bytes_ += causes.size_bytes();
  causes_.insert(causes_.end(), causes.begin(), causes.end());
  for (const std::uint32_t row : effects)
    effects_.push_back(static_cast<std::uint32_t>(size_) + row);
}

Instant RunTable::list_keys(KeyRuns& keys) const {
  Instant least = end_of_time;
  for (const std::uint8_t* count = count_runs().data(); const Run& run : runs()) {
    least = std::min(least, Instant{Duration(run.first[1])});
    keys.push_back({{run.sensor, run.session, run.first[0]}, run.step[0] == 1 ? *count : 1U});
    for (std::uint32_t nth = keys.back().count; nth < *count; ++nth)
      keys.push_back({record_of(run, nth).key});
    ++count;
  }
  return least;
}

std::vector<std::uint32_t> RunTable::take_runs(const RunTable& from, std::uint64_t batch,
                                               const Takes& takes) {
  const std::span<const std::uint8_t> counts = from.count_runs();
  const std::vector<std::uint8_t> whole(counts.begin(), counts.end());
  std::vector<std::uint8_t> taken = whole;
  for (const std::uint32_t effect : from.effects_) {
    std::uint8_t& count = taken[from.rows_[effect] >> 8];
    count = std::min<std::uint8_t>(count, from.nth_of(effect));
  }
  any_wobbles_ |= from.any_wobbles_;
  for (std::size_t number = 0; number < taken.size(); ++number) {
    const Run& run = from.runs_[number];
    __builtin_prefetch(from.cells_.data() +
                       from.runs_[std::min(number + 4, taken.size() - 1)].cell);
    const bool is_whole = taken[number] == whole[number] && run.step[0] == 1;
    const std::uint32_t count =
        std::min<std::uint32_t>(taken[number], run.step[0] == 1 ? UINT8_MAX : 1);
    Link* const latest = takes(
        {{{run.sensor, run.session, run.first[0]}, SensorTime{Duration(run.first[2])}, run.flags},
         count,
         Instant{Duration(run.first[1])},
         from.record_of(run, std::max(count, 1U) - 1).stamp.instant,
         run.layout,
         is_whole});
    taken[number] = latest != nullptr ? count : 0;
    if (taken[number] == 0) continue;
    Run& added = add_whole(run, count);
    added.earlier = std::exchange(*latest, {batch, false, size_ - 1});
    std::memcpy(&cells_[added.cell], &from.cells_[run.cell], count * cell_size(run));
  }
  std::vector<std::uint32_t> left;
  if (taken == whole) return left;
  for (std::uint32_t row = 0; row < from.size_; ++row) {
    if (from.nth_of(row) >= taken[from.rows_[row] >> 8]) left.push_back(row);
  }
  return left;
}

}  // namespace freezeframe::gateway
