// How runs get from one table to another, or back from a batch, with next to no work for each row.
#include "base/check.h"
#include "gateway/records/run_table.h"

namespace freezeframe::gateway {

void RunTable::make_room(std::size_t rows, std::size_t runs, std::size_t values_size) {
  CHECK(run_order_.empty(), "nothing is added to a table that has been arranged");
  const auto lengthen = [](auto& column, std::size_t needed, std::size_t spare) {
    if (needed > column.size()) column.resize(needed + needed / 4 + spare);
  };
  lengthen(rows_, size_ + rows, 8);
  lengthen(runs_, run_count_ + runs, 8);
  lengthen(values_, values_size_ + values_size, 512);
  row_room_ = rows_.size();
  values_room_ = values_.size();
}

void RunTable::add(const Streak& streak, std::uint32_t layout, const std::uint64_t* tickets) {
  CHECK(streak.count <= RunEnd::count_max, "a streak that was a run is no longer than one");
  const std::size_t size = streak.count * streak.values_size;
  make_room(streak.count, 1, size);
  Run& run = runs_[run_count_] = {.sensor = streak.sensor,
                                  .session = streak.session,
                                  .logical = streak.logical,
                                  .flags = streak.flags,
                                  .layout = layout};
  const std::span<Row> rows = std::span(rows_).subspan(size_, streak.count);
  for (std::uint32_t nth = 0; nth < rows.size(); ++nth) {
    rows[nth] = {run_count_, nth, tickets[nth],
                 static_cast<std::uint32_t>(values_size_ + nth * streak.values_size)};
  }
  for (std::size_t line = 0; const Line* each : {&streak.seqs, &streak.stamps, &streak.times}) {
    run.first[line] = each->first;
    run.step[line++] = static_cast<std::uint32_t>(each->step);
    for (std::size_t nth = 0; each->wobble != nullptr && nth < rows.size(); ++nth)
      rows[nth].place |= RunPlace{static_cast<std::uint8_t>(each->wobble[nth])} << (8 * line);
  }
  copy_values(values_.data() + values_size_, streak.values, size);
  values_size_ += size;
  bytes_ += run_bytes + streak.count * row_bytes + size;
  size_ += streak.count;
  ++run_count_;
}

void RunTable::add_causes(std::span<const Token> causes, std::span<const std::uint32_t> effects) {
  bytes_ += causes.size_bytes();
  causes_.insert(causes_.end(), causes.begin(), causes.end());
  for (const std::uint32_t row : effects)
    effects_.push_back(static_cast<std::uint32_t>(size_) + row);
}

Instant RunTable::list_keys(KeyRuns& keys) const {
  const std::size_t first = keys.size();
  Instant least = end_of_time;
  for (const Run& run : runs()) {
    keys.push_back({{run.sensor, run.session, run.first[0]}});
    least = std::min(least, Instant{Duration(run.first[1])});
  }
  for (const Row& row : std::span(rows_).first(size_)) {
    const Run& run = runs_[row.run];
    if (run.step[0] == 1) {
      keys[first + row.run].count = (row.place & 0xFF) + 1;
    } else if ((row.place & 0xFF) > 0) {
      keys.push_back({{run.sensor, run.session, run.at(0, row.place)}});
    }
  }
  return least;
}

std::vector<std::uint32_t> RunTable::take_runs(const RunTable& from, std::uint64_t batch,
                                               const Takes& takes) {
  struct Taken {
    RunPlace last = 0;
    std::uint32_t count = RunEnd::count_max;
    std::uint32_t run = 0;
    std::uint32_t values_size = 0;
    Link* latest = nullptr;
  };
  thread_local std::vector<Taken> all_taken;
  all_taken.assign(from.run_count_, {});
  const std::span<Taken> taken = all_taken;
  const std::span<const Row> rows = std::span(from.rows_).first(from.size_);
  for (const std::uint32_t effect : from.effects_) {
    std::uint32_t& count = taken[rows[effect].run].count;
    count = std::min(count, rows[effect].place & 0xFF);
  }
  for (const Row& row : rows) {
    if ((row.place & 0xFF) < taken[row.run].count) taken[row.run].last = row.place;
  }
  make_room(from.size_, from.run_count_, from.values_size_);
  for (Taken* its = taken.data(); const Run& run : from.runs()) {
    if (run.step[0] != 1) its->last = 0;
    const std::uint32_t count = std::min(its->count, (its->last & 0xFF) + 1);
    its->latest = takes(
        {{{run.sensor, run.session, run.first[0]}, SensorTime{Duration(run.first[2])}, run.flags},
         count,
         Instant{Duration(run.first[1])},
         Instant{Duration(run.at(1, its->last))},
         run.layout,
         its->count == RunEnd::count_max && run.step[0] == 1});
    its->count = its->latest != nullptr ? count : 0;
    its->values_size = layouts_->values_size(run.layout);
    if (its->count > 0) {
      runs_[its->run = run_count_++] = run;
      bytes_ += run_bytes + its->count * (row_bytes + its->values_size);
    }
    ++its;
  }
  std::vector<std::uint32_t> left;
  Row* const kept = rows_.data();
  std::uint8_t* const to = values_.data();
  std::size_t size = size_;
  auto at = static_cast<std::uint32_t>(values_size_);
  for (const Row& row : rows) {
    const Taken its = taken[row.run];
    if ((row.place & 0xFF) >= its.count) {
      left.push_back(static_cast<std::uint32_t>(&row - rows.data()));
      continue;
    }
    if ((row.place & 0xFF) == 0) runs_[its.run].earlier = *its.latest;
    kept[size] = {its.run, row.place, row.ticket, at, *its.latest};
    *its.latest = {batch, false, size++};
    copy_values(to + at, from.values_.data() + row.first_byte, its.values_size);
    at += its.values_size;
  }
  size_ = size;
  values_size_ = at;
  return left;
}

}  // namespace freezeframe::gateway
