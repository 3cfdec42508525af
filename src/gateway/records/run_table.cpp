#include "gateway/records/run_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/check.h"
#include "base/vectorised.h"

namespace freezeframe::gateway {
namespace {

// A run is spread out this many records at a time, whatever its length.
constexpr std::size_t lanes = 8;

using Words [[gnu::vector_size(4 * lanes), gnu::aligned(4), gnu::may_alias]] = std::uint32_t;
using Longs [[gnu::vector_size(8 * lanes), gnu::aligned(8), gnu::may_alias]] = std::uint64_t;

void spread(void* to, std::uint32_t word) { *static_cast<Words*>(to) = Words{} + word; }

void spread(void* to, std::uint64_t first, std::uint64_t step, std::uint64_t from) {
  *static_cast<Longs*>(to) = first + (Longs{0, 1, 2, 3, 4, 5, 6, 7} + from) * step;
}

template <class Entry>
void add_wobble(std::span<const std::int8_t> wobble, Entry* column) {
  using Difference = decltype(*column - *column);
  for (const std::int8_t by : wobble) *column++ += Difference(std::int64_t{by});
}

}  // namespace

void RunTable::clear(std::uint32_t serial) {
  serial_ = serial;
  causes_.clear();
  effects_.clear();
  arrivals_.clear();
  run_order_.clear();
  size_ = row_room_ = values_size_ = other_bytes_ = run_count_ = 0;
}

std::size_t RunTable::add(const Offer& offer, std::uint32_t flags, Stamp stamp,
                          std::uint32_t layout, Link earlier) {
  RunEnd end;
  return add_to(end, offer, flags, stamp, layout, earlier);
}

std::uint32_t RunTable::begin_run(RunEnd& end, const Offer& offer, std::uint32_t flags, Stamp stamp,
                                  std::uint32_t layout) {
  if (run_count_ == runs_.size()) [[unlikely]]
    make_room(0, 1, 0);
  Run& run = runs_[run_count_];
  __builtin_prefetch(&run + 16, 1);
  run.sensor = offer.key.sensor;
  run.session = end.session = offer.key.session;
  run.first[0] = end.last[0] = offer.key.seq;
  run.first[1] = end.last[1] = number_of(stamp.instant);
  run.first[2] = end.last[2] = number_of(offer.time);
  run.step = end.step;
  run.logical = end.logical = stamp.logical;
  run.flags = end.flags = flags;
  run.layout = layout;
  end.table = serial_;
  end.run = static_cast<std::uint16_t>(run_count_);
  // A sheet needs a byte for each record.
  end.count = offer.values.empty() || end.run != run_count_ ? RunEnd::count_max : 1;
  return run_count_++;
}

// Of the row that is about to be added.
void RunTable::keep_the_rest(const Offer& offer, std::uint32_t flags) {
  other_bytes_ += offer.causes.size_bytes();
  causes_.insert(causes_.end(), offer.causes.begin(), offer.causes.end());
  effects_.resize(causes_.size(), static_cast<std::uint32_t>(size_));
  if ((flags & unjudged) == 0) return;
  other_bytes_ += (size_ + 1 - arrivals_.size()) * sizeof(Uptime);
  arrivals_.resize(size_ + 1, came_of(offer));
}

bool RunTable::any_has(std::uint32_t flags) const {
  return std::ranges::any_of(runs(), [&](const Run& run) { return (run.flags & flags) != 0; });
}

void RunTable::make_columns(Records& records, std::size_t size) const {
  if (records.layouts.size() != layouts_->all().size()) records.layouts = layouts_->all();
  const auto resize = [size](auto&... columns) { (columns.resize(size), ...); };
  resize(records.sensor, records.session, records.seq, records.stamp, records.logical, records.time,
         records.flags, records.layout, records.offset);
}

void RunTable::copy_to(Records& records) const {
  make_columns(records, size_);
  records.values.resize(values_size_);
  for (std::size_t row = 0, at = 0; row < size_; ++row) {
    const Record kept = record(row);
    records.sensor[row] = kept.key.sensor;
    records.session[row] = kept.key.session;
    records.seq[row] = kept.key.seq;
    records.stamp[row] = kept.stamp.instant;
    records.logical[row] = kept.stamp.logical;
    records.time[row] = kept.time;
    records.flags[row] = kept.flags;
    records.layout[row] = runs_[rows_[row].run].layout;
    records.offset[row] = at;
    copy_values(records.values.data() + at, kept.values.data(), kept.values.size());
    at += kept.values.size();
  }
}

void RunTable::list_tickets(std::vector<std::uint64_t>& tickets) const {
  tickets.resize(size_);
  std::ranges::transform(std::span(rows_).first(size_), tickets.begin(), &Row::ticket);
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

void RunTable::arrange() {
  if (run_order_.size() == run_count_) return;
  struct Target {
    std::uint32_t start, first_byte, size;
  };
  thread_local std::vector<Target> all_targets;
  thread_local Bytes arranged;
  sort_runs();
  row_room_ = 0;
  all_targets.resize(run_count_);
  const std::span<Target> targets = all_targets;
  const std::span<Row> rows = std::span(rows_).first(size_);
  const std::uint8_t* const from = values_.data();
  arranged.resize(values_size_);
  std::uint8_t* const to = arranged.data();
  tickets_.resize(size_);
  std::uint64_t* const tickets = tickets_.data();
  for (const Row& row : rows) {
    runs_[row.run].count = (row.place & 0xFF) + 1;
    // These are about to be written in no order.
    __builtin_prefetch(to + row.first_byte, 1);
    __builtin_prefetch(tickets + (&row - rows.data()), 1);
  }
  Target next{};
  for (const std::uint32_t& index : run_order_) {
    prefetch_after(index);
    Run& run = runs_[index];
    run.start = next.start;
    next.size = layouts_->values_size(run.layout);
    targets[index] = next;
    next.start += run.count;
    next.first_byte += run.count * next.size;
  }
  CHECK(next.first_byte == values_size_, "each record's values fit its layout");
  RunPlace any = 0;
  for (Row& row : rows) {
    const auto& [start, run_byte, size] = targets[row.run];
    const std::uint32_t nth = row.place & 0xFF;
    const std::uint32_t first_byte = run_byte + nth * size;
    any |= row.place;
    tickets[start + nth] = row.ticket;
    copy_values(to + first_byte, from + std::exchange(row.first_byte, first_byte), size);
  }
  // A small table must not be left with a large one's memory.
  if (arranged.capacity() > 4 * values_.capacity()) {
    values_ = arranged;
  } else {
    values_.swap(arranged);
  }
  for (std::size_t line = 0; line < streak_lines; ++line) {
    wobbles_[line].resize(wobble_of(any, line) != 0 ? size_ : 0);
    const std::span<std::int8_t> wobble = wobbles_[line];
    for (const Row& row : rows.first(wobble.size()))
      wobble[targets[row.run].start + (row.place & 0xFF)] = wobble_of(row.place, line);
  }
}

void RunTable::write(SheetWriter& sheets) {
  arrange();
  ByteSpan values = values_;
  const auto layout_of = [this](std::uint32_t run) { return runs_[run].layout; };
  for (auto first = run_order_.begin(); first != run_order_.end();) {
    const auto end =
        std::ranges::upper_bound(first, run_order_.end(), layout_of(*first), {}, layout_of);
    write_sheet(sheets, {std::exchange(first, end), end}, values);
  }
}

// It takes its values from the front of `values`.
void RunTable::write_sheet(SheetWriter& sheets, std::span<const std::uint32_t> its_runs,
                           ByteSpan& values) const {
  const Run& front = runs_[its_runs.front()];
  const Run& back = runs_[its_runs.back()];
  const std::size_t start = front.start;
  SheetWriter::WholeSheet sheet{back.start + back.count - start, its_runs.size()};
  std::uint32_t wobbly = 0;
  for (std::size_t line = 0; line < streak_lines; ++line) {
    if (wobbles_[line].empty()) continue;
    const auto wobble = std::span(wobbles_[line]).subspan(start, sheet.records);
    if (std::ranges::none_of(wobble, std::identity())) continue;
    sheet.wobbles[line] = wobble;
    wobbly |= 1U << line;
  }
  sheet.values = values.first(sheet.records * layouts_->values_size(front.layout));
  values = values.subspan(sheet.values.size());
  const auto columns = sheets.add_sheet(layouts_->all()[front.layout], sheet);
  // A run of one record is given the steps of another, so that they widen no column.
  const auto longer =
      std::ranges::find_if(its_runs, [this](std::uint32_t run) { return runs_[run].count > 1; });
  auto step = longer != its_runs.end() ? runs_[*longer].step : Run().step;
  Instant least = end_of_time;
  Instant greatest = beginning_of_time;
  for (std::size_t nth = 0; nth < its_runs.size(); ++nth) {
    prefetch_after(its_runs[nth]);
    const Run& run = runs_[its_runs[nth]];
    if (run.count > 1) step = run.step;
    const std::size_t end = run.start + run.count - start;
    const Streak streak{
        .stamps = {run.first[1], step[1], (wobbly & 2) != 0 ? &wobbles_[1][run.start] : nullptr}};
    least = std::min(least, Instant{Duration(run.first[1])});
    greatest = std::max(greatest, streak.stamp(run.count - 1));
    columns[head::sensor][nth] = raw(run.sensor);
    columns[head::end][nth] = end;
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
}

std::vector<std::uint32_t> RunTable::order() const {
  CHECK(run_order_.size() == run_count_, "only a table that is in a batch has its order");
  std::vector<std::uint32_t> rows(size_);
  for (std::uint32_t row = 0; row < size_; ++row)
    rows[runs_[rows_[row].run].start + (rows_[row].place & 0xFF)] = row;
  return rows;
}

VECTORISED void RunTable::spread_runs(Records& records) const {
  const auto [sensor, session, seq, stamp, logical, time, flags, layout, offset] =
      [](auto&... columns) {
        return std::tuple(columns.data()...);
      }(records.sensor, records.session, records.seq, records.stamp, records.logical, records.time,
        records.flags, records.layout, records.offset);
  std::uint64_t first_byte = 0;
  for (const std::uint32_t& index : run_order_) {
    prefetch_after(index);
    const Run& run = runs_[index];
    const std::uint64_t size = layouts_->values_size(run.layout);
    for (std::size_t nth = 0, row = run.start; nth < run.count; nth += lanes, row += lanes) {
      spread(sensor + row, raw(run.sensor));
      spread(session + row, run.session);
      spread(seq + row, run.first[0], run.step[0], nth);
      spread(stamp + row, run.first[1], run.step[1], nth);
      spread(logical + row, run.logical);
      spread(time + row, run.first[2], run.step[2], nth);
      spread(flags + row, run.flags & ~own_flags);
      spread(layout + row, run.layout);
      spread(offset + row, first_byte, size, nth);
    }
    first_byte += run.count * size;
  }
}

std::span<const std::uint64_t> RunTable::lend(Records& records) {
  CHECK(size_ > 0, "an empty table is not lent");
  arrange();
  make_columns(records, size_ + lanes);
  spread_runs(records);
  make_columns(records, size_);
  add_wobble(wobbles_[0], records.seq.data());
  add_wobble(wobbles_[1], records.stamp.data());
  add_wobble(wobbles_[2], records.time.data());
  values_.swap(records.values);
  return tickets_;
}

}  // namespace freezeframe::gateway
