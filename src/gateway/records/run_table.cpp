#include "gateway/records/run_table.h"

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <numeric>

#include "base/check.h"
#include "wire/body_parts.h"

namespace freezeframe::gateway {
namespace {

// Cells that are set aside by a guess take no more than this, and so many times what is in use.
constexpr std::size_t guessed_bytes_min = 256 << 10;
constexpr std::size_t guessed_per_used = 4;

// Runs vary in length, and outgrowing its cells costs a run a copy. So room shrinks at once only if
// it was far too much, and otherwise when the run's turn comes.
std::uint8_t room_after(const RunEnd& last, std::uint32_t turn) {
  constexpr std::uint32_t turns = 32;
  if (4 * last.count < last.room) return last.room / 2;
  return last.count < last.room && turn % turns == 0 ? last.room - 1 - last.room / 8 : last.room;
}

}  // namespace

void RunTable::clear(std::uint32_t serial) {
  serial_ = serial;
  causes_.clear();
  effects_.clear();
  arrivals_.clear();
  run_order_.clear();
  size_ = row_room_ = bytes_ = cells_used_ = run_count_ = any_wobbles_ = 0;
}

std::size_t RunTable::add(const Offer& offer, std::uint32_t flags, Stamp stamp,
                          std::uint32_t layout, Link earlier) {
  RunEnd end;
  return add_to(end, offer, flags, stamp, layout, earlier);
}

std::uint32_t RunTable::take_cells(std::size_t bytes) {
  if (cells_used_ + bytes > cells_.size()) [[unlikely]]
    make_room(0, 0, bytes);
  return static_cast<std::uint32_t>(std::exchange(cells_used_, cells_used_ + bytes));
}

std::uint32_t RunTable::begin_run(RunEnd& end, const Offer& offer, std::uint32_t flags, Stamp stamp,
                                  std::uint32_t layout, Link earlier) {
  const std::size_t size = values_at + offer.values.size();
  CHECK(offer.values.size() == layouts_->values_size(layout), "a record's values fit its layout");
  if (run_count_ == runs_.size()) [[unlikely]]
    make_room(0, 1, 0);
  const std::uint32_t number = run_count_++;
  // A sheet needs a byte for each record.
  const bool may_grow = !offer.values.empty() && stamp.logical == 0 && number <= UINT16_MAX;
  std::uint8_t room = room_after(end, serial_ + number);
  if (room == 0 || cells_used_ + room * size > guessed_bytes_min + guessed_per_used * bytes_)
    room = 1;
  const std::uint32_t cell = take_cells(room * size);
  bytes_ += run_bytes;
  Run& run = runs_[number];
  // The memory was last used some batches ago, and has left the cache.
  __builtin_prefetch(&run + 16, 1);
  __builtin_prefetch(rows_.data() + size_ + 64, 1);
  for (const std::size_t ahead : {0, 64})
    __builtin_prefetch(cells_.data() + cell + 12 * room * size + ahead, 1);
  run.sensor = offer.key.sensor;
  run.session = end.session = offer.key.session;
  run.first[0] = end.last[0] = offer.key.seq;
  run.first[1] = end.last[1] = number_of(stamp.instant);
  run.first[2] = end.last[2] = number_of(offer.time);
  run.step = end.step;
  run.logical = stamp.logical;
  run.flags = end.flags = flags;
  run.layout = layout;
  run.earlier = earlier;
  run.cell = end.cell = cell;
  end.table = serial_;
  end.run = static_cast<std::uint16_t>(number);
  end.count = 0;
  end.room = may_grow ? room : 0;
  return number;
}

// A run's second record sets its steps, and any later one may be a little off them.
[[gnu::always_inline]] inline std::optional<RunTable::Wobbles> RunTable::bend(RunEnd& end,
                                                                              std::uint64_t seq,
                                                                              std::uint64_t stamp,
                                                                              std::uint64_t time) {
  RunEnd::Numbers& last = end.last;
  RunEnd::Steps& step = end.step;
  if (end.count == RunEnd::count_max || end.room == 0 || !may_share_a_streak(seq, last[0]))
    return std::nullopt;
  if (end.count == 1) {
    const RunEnd::Numbers steps{seq - last[0], stamp - last[1], time - last[2]};
    if ((steps[0] | steps[1] | steps[2]) > UINT32_MAX || steps[0] == 0 ||
        std::min(steps[1], steps[2]) < Line::wobbly_step_min) {
      return std::nullopt;
    }
    for (std::size_t line = 0; line < streak_lines; ++line)
      runs_[end.run].step[line] = step[line] = static_cast<std::uint32_t>(steps[line]);
  }
  const std::uint64_t seq_off = seq - last[0] - step[0];
  const std::uint64_t stamp_off = stamp - last[1] - step[1];
  const std::uint64_t time_off = time - last[2] - step[2];
  if (((seq_off + 128) | (stamp_off + 128) | (time_off + 128)) >= 256 ||
      (seq_off != 0 &&
       (step[0] < Line::wobbly_step_min || !may_share_a_streak(seq - seq_off, last[0])))) {
    return std::nullopt;
  }
  last = {seq - seq_off, stamp - stamp_off, time - time_off};
  return static_cast<Wobbles>((seq_off & 0xFF) | (stamp_off & 0xFF) << 8 | (time_off & 0xFF) << 16);
}

RunTable::Place RunTable::place_off_the_lines(RunEnd& end, const Offer& offer, Instant stamp,
                                              std::uint32_t layout, Link earlier) {
  const std::optional<Wobbles> wobbles =
      bend(end, offer.key.seq, number_of(stamp), number_of(offer.time));
  if (!wobbles) return {begin_run(end, offer, end.flags, {stamp}, layout, earlier)};
  if (end.count == end.room) [[unlikely]]
    widen(end, values_at + offer.values.size());
  any_wobbles_ |= *wobbles;
  return {end.run, *wobbles};
}

// The run moves to the end of the cells, unless it is there already.
[[gnu::noinline]] void RunTable::widen(RunEnd& end, std::size_t cell_size) {
  const auto used = static_cast<std::uint32_t>(end.count * cell_size);
  const std::uint32_t from = end.cell - used;
  if (end.cell == cells_used_) cells_used_ = from;
  end.room = std::min<unsigned>(end.room + end.room / 2 + 1, RunEnd::count_max);
  const std::uint32_t to = runs_[end.run].cell = take_cells(end.room * cell_size);
  if (to != from) std::memcpy(&cells_[to], &cells_[from], used);
  end.cell = to + used;
}

// Of the row that is about to be added.
void RunTable::keep_the_rest(const Offer& offer, std::uint32_t flags) {
  bytes_ += offer.causes.size_bytes();
  causes_.insert(causes_.end(), offer.causes.begin(), offer.causes.end());
  effects_.resize(causes_.size(), static_cast<std::uint32_t>(size_));
  if ((flags & unjudged) == 0) return;
  bytes_ += (size_ + 1 - arrivals_.size()) * sizeof(Uptime);
  arrivals_.resize(size_ + 1, came_of(offer));
}

// Any wobble of the keys is less than half their step.
std::optional<Record> RunTable::find(std::size_t row, const Key& key, Link& earlier) const {
  const Run& run = run_of(row);
  if (run.sensor != key.sensor) return std::nullopt;
  const std::uint64_t nth = (key.seq - run.first[0] + run.step[0] / 2) / std::max(run.step[0], 1U);
  if (nth <= nth_of(row)) {
    const Record record = record_of(run, static_cast<std::uint32_t>(nth));
    if (record.key == key) return record;
  }
  earlier = run.earlier;
  return std::nullopt;
}

std::span<std::uint8_t> RunTable::count_runs() const {
  thread_local std::vector<std::uint8_t> all;
  all.resize(run_count_);
  std::uint8_t* const counts = all.data();
  for (const std::uint32_t row : std::span(rows_).first(size_))
    counts[row >> 8] = static_cast<std::uint8_t>(row + 1);
  return all;
}

bool RunTable::any_has(std::uint32_t flags) const {
  return std::ranges::any_of(runs(), [&](const Run& run) { return (run.flags & flags) != 0; });
}

void RunTable::copy_to(Records& records) const {
  if (records.layouts.size() != layouts_->all().size()) records.layouts = layouts_->all();
  const auto resize = [this](auto&... columns) { (columns.resize(size_), ...); };
  resize(records.sensor, records.session, records.seq, records.stamp, records.logical, records.time,
         records.flags, records.layout, records.offset);
  std::size_t values_size = 0;
  for (std::size_t row = 0; row < size_; ++row) values_size += cell_size(run_of(row)) - values_at;
  records.values.resize(values_size);
  for (std::size_t row = 0, at = 0; row < size_; ++row) {
    const Record kept = record(row);
    records.sensor[row] = kept.key.sensor;
    records.session[row] = kept.key.session;
    records.seq[row] = kept.key.seq;
    records.stamp[row] = kept.stamp.instant;
    records.logical[row] = kept.stamp.logical;
    records.time[row] = kept.time;
    records.flags[row] = kept.flags;
    records.layout[row] = run_of(row).layout;
    records.offset[row] = at;
    copy_values(records.values.data() + at, kept.values.data(), kept.values.size());
    at += kept.values.size();
  }
}

void RunTable::list_tickets(std::vector<std::uint64_t>& tickets) const {
  tickets.resize(size_);
  for (std::size_t row = 0; row < size_; ++row) {
    const Run& run = run_of(row);
    tickets[row] = load<std::uint64_t>(&cells_[run.cell + nth_of(row) * cell_size(run)]);
  }
}

// ---- In a batch's order ----

// It counts them, so the sensors of one group mostly take a single pass.
void RunTable::sort_runs() {
  thread_local std::vector<std::uint64_t> all_keys;
  thread_local std::vector<std::uint32_t> all_places;
  thread_local std::vector<std::uint32_t> spare;
  all_keys.resize(run_count_);
  const std::span<std::uint64_t> keys = all_keys;
  std::uint32_t least = UINT32_MAX;
  std::uint32_t greatest = 0;
  std::uint32_t last_layout = 0;
  std::ranges::transform(runs(), keys.begin(), [&](const Run& run) {
    __builtin_prefetch(&run + 32);
    least = std::min(least, raw(run.sensor));
    greatest = std::max(greatest, raw(run.sensor));
    last_layout = std::max(last_layout, run.layout);
    return std::uint64_t{run.layout} << 32 | raw(run.sensor);
  });
  run_order_.resize(run_count_);
  const std::span<std::uint32_t> order = run_order_;
  std::iota(order.begin(), order.end(), 0);
  if (std::ranges::is_sorted(keys)) return;
  const std::uint64_t width = std::uint64_t{greatest - least} + 1;
  for (std::uint64_t& key : keys)
    key = (key >> 32) * width + (static_cast<std::uint32_t>(key) - least);

  const std::uint64_t last_key = (last_layout + 1) * width - 1;
  const std::size_t key_bits = std::bit_width(last_key | 1);
  const std::size_t passes = (key_bits - 1) / std::bit_width(4 * keys.size() + 64) + 1;
  const std::size_t bits = (key_bits - 1) / passes + 1;
  const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
  for (std::size_t shift = 0; shift < key_bits; shift += bits) {
    all_places.assign(std::min(mask, last_key >> shift) + 1, 0);
    spare = run_order_;
    const std::span<std::uint32_t> places = all_places;
    for (const std::uint64_t key : keys) ++places[key >> shift & mask];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const std::uint32_t run : spare) order[places[keys[run] >> shift & mask]++] = run;
  }
}

Body RunTable::encode(SheetWriter& sheets, const BatchContent& rest) {
  if (size_ == 0) return encode_body(sheets, rest);
  if (run_order_.size() != run_count_) sort_runs();
  row_room_ = 0;
  thread_local std::vector<Cells> all_cells;
  all_cells.resize(run_count_);
  const std::span<Cells> cells = all_cells;
  const std::span<const std::uint8_t> counts = count_runs();
  for (std::size_t nth = 0; nth < cells.size(); ++nth) cells[nth].count = counts[run_order_[nth]];

  struct Hole {
    std::size_t at = 0;
    std::size_t values_size = 0;
    std::span<const Cells> cells;
  };
  boost::container::small_vector<Hole, 8> holes;
  const auto layout_of = [this](std::uint32_t run) { return runs_[run].layout; };
  for (auto first = run_order_.begin(); first != run_order_.end();) {
    const std::uint32_t layout = layout_of(*first);
    const auto end = std::ranges::upper_bound(first, run_order_.end(), layout, {}, layout_of);
    const std::span<Cells> its = cells.subspan(first - run_order_.begin(), end - first);
    holes.push_back({write_sheet(sheets, {std::exchange(first, end), end}, its),
                     layouts_->values_size(layout), its});
  }
  const Bytes after = encode_rest(rest);
  Bytes body(body_head_size);
  const SheetWriter::Written written = sheets.finish(body, after.size());

  // This is the one copy of a record's values between its table and the sockets.
  if (tickets_.size() < size_) tickets_.resize(size_ + size_ / 4);
  std::uint64_t* ticket = tickets_.data();
  const std::uint8_t* const all = cells_.data();
  for (const auto [at, size, its] : holes) {
    std::uint8_t* to = body.data() + body_head_size + at;
    for (const Cells& each : its) {
      const Cells later = (&each)[std::min<std::ptrdiff_t>(8, &cells.back() - &each)];
      for (std::size_t line = 0; line < 4; ++line)
        __builtin_prefetch(all + later.first_byte + 64 * line);
      __builtin_prefetch(ticket + 64, 1);
      const std::uint8_t* cell = all + each.first_byte;
      for (std::uint32_t left = each.count; left > 0;
           --left, cell += values_at + size, to += size) {
        *ticket++ = load<std::uint64_t>(cell);
        copy_values(to, cell + values_at, size);
      }
    }
  }
  return {close_body(std::move(body), after), written.least, written.greatest};
}

// Gives a bit for each line that has any. The sheet borrows them until the next call.
std::uint32_t RunTable::gather_wobbles(std::span<const Cells> cells, std::size_t cell_size,
                                       SheetWriter::WholeSheet& sheet) const {
  thread_local std::vector<std::int8_t> all;
  all.resize(streak_lines * sheet.records);
  std::int8_t* to = all.data();
  const std::size_t records = sheet.records;
  Wobbles any = 0;
  for (const Cells each : cells) {
    const std::uint8_t* cell = cells_.data() + each.first_byte;
    for (std::uint32_t left = each.count; left > 0; --left, cell += cell_size, ++to) {
      const auto wobbles = load<Wobbles>(cell + wobbles_at);
      any |= wobbles;
      for (std::size_t line = 0; line < streak_lines; ++line)
        to[line * records] = wobble_of(wobbles, line);
    }
  }
  std::uint32_t lines = 0;
  for (std::size_t line = 0; line < streak_lines; ++line) {
    if (wobble_of(any, line) == 0) continue;
    sheet.wobbles[line] = std::span(all).subspan(line * records, records);
    lines |= 1U << line;
  }
  return lines;
}

// Tells `cells` where they start, and gives where their values go.
std::size_t RunTable::write_sheet(SheetWriter& sheets, std::span<const std::uint32_t> its_runs,
                                  std::span<Cells> cells) {
  SheetWriter::WholeSheet sheet{0, its_runs.size()};
  for (std::size_t nth = 0; nth < cells.size(); ++nth) {
    prefetch_after(its_runs[nth]);
    cells[nth].first_byte = runs_[its_runs[nth]].cell;
    sheet.records += cells[nth].count;
  }
  const Run& any = runs_[its_runs.front()];
  const std::uint32_t wobbly = any_wobbles_ != 0 ? gather_wobbles(cells, cell_size(any), sheet) : 0;
  const auto [columns, hole_at] = sheets.add_sheet(layouts_->all()[any.layout], sheet);
  // A run of one record is given the steps of another, so that they widen no column.
  const auto longer = std::ranges::find_if(cells, [](Cells each) { return each.count > 1; });
  auto step = longer != cells.end() ? runs_[its_runs[longer - cells.begin()]].step : Run().step;
  Instant least = end_of_time;
  Instant greatest = beginning_of_time;
  for (std::size_t nth = 0, end = 0; nth < its_runs.size(); ++nth) {
    const Run& run = runs_[its_runs[nth]];
    const std::uint32_t count = cells[nth].count;
    if (count > 1) step = run.step;
    const Line stamps{run.first[1], step[1], (wobbly & 2) != 0 ? &sheet.wobbles[1][end] : nullptr};
    least = std::min(least, Instant{Duration(run.first[1])});
    greatest = std::max(greatest, Instant{Duration(stamps[count - 1])});
    columns[head::sensor][nth] = raw(run.sensor);
    columns[head::end][nth] = end += count;
    columns[head::session][nth] = run.session;
    columns[head::logical][nth] = run.logical;
    columns[head::flags][nth] = run.flags & ~own_flags;
    columns[head::wobbles][nth] = step[0] < Line::wobbly_step_min ? wobbly & ~1U : wobbly;
    columns[head::seq][nth] = run.first[0];
    columns[head::seq_step][nth] = step[0];
    columns[head::stamp][nth] = run.first[1];
    columns[head::stamp_step][nth] = step[1];
    columns[head::lead][nth] = run.first[2] - run.first[1];
    columns[head::lead_step][nth] = std::uint64_t{step[2]} - step[1];
  }
  sheets.cover(least, greatest);
  return hole_at;
}

std::vector<std::uint32_t> RunTable::order() const {
  CHECK(run_order_.size() == run_count_, "only a table that is in a batch has its order");
  const std::span<const std::uint8_t> counts = count_runs();
  std::vector<std::uint32_t> starts(run_count_);
  for (std::uint32_t start = 0; const std::uint32_t run : run_order_)
    starts[run] = std::exchange(start, start + counts[run]);
  std::vector<std::uint32_t> rows(size_);
  for (std::uint32_t row = 0; row < size_; ++row) rows[starts[rows_[row] >> 8] + nth_of(row)] = row;
  return rows;
}

}  // namespace freezeframe::gateway
