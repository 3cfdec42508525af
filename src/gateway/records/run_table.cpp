#include "gateway/records/run_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/check.h"
#include "wire/body_parts.h"

namespace freezeframe::gateway {

[[gnu::noinline]] RunPlace RunEnd::extend_off_the_lines(std::uint64_t seq, std::uint64_t stamp,
                                                        std::uint64_t time) {
  if (count == 1) {
    const Numbers steps{seq - last[0], stamp - last[1], time - last[2]};
    if ((steps[0] | steps[1] | steps[2]) > UINT32_MAX || steps[0] == 0 ||
        std::min(steps[1], steps[2]) < Line::wobbly_step_min) {
      return 0;
    }
    for (std::size_t line = 0; line < streak_lines; ++line)
      step[line] = static_cast<std::uint32_t>(steps[line]);
    last = {seq, stamp, time};
    ++count;
    return stepped;
  }
  const std::uint64_t seq_off = seq - last[0] - step[0];
  const std::uint64_t stamp_off = stamp - last[1] - step[1];
  const std::uint64_t time_off = time - last[2] - step[2];
  if (((seq_off + 128) | (stamp_off + 128) | (time_off + 128)) >= 256 ||
      (seq_off != 0 &&
       (step[0] < Line::wobbly_step_min || !may_share_a_streak(seq - seq_off, last[0])))) {
    return 0;
  }
  last = {seq - seq_off, stamp - stamp_off, time - time_off};
  return count++ |
         static_cast<RunPlace>((seq_off & 0xFF) << 8 | (stamp_off & 0xFF) << 16 | time_off << 24);
}

void RunTable::clear(std::uint32_t serial) {
  serial_ = serial;
  causes_.clear();
  effects_.clear();
  arrivals_.clear();
  run_order_.clear();
  size_ = row_room_ = values_size_ = bytes_ = run_count_ = 0;
}

std::size_t RunTable::add(const Offer& offer, std::uint32_t flags, Stamp stamp,
                          std::uint32_t layout, Link earlier) {
  RunEnd end;
  return add_to(end, offer, flags, stamp, layout, earlier);
}

std::uint32_t RunTable::begin_run(RunEnd& end, const Offer& offer, std::uint32_t flags, Stamp stamp,
                                  std::uint32_t layout, Link earlier) {
  if (run_count_ == runs_.size()) [[unlikely]]
    make_room(0, 1, 0);
  bytes_ += run_bytes;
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
  run.earlier = earlier;
  end.table = serial_;
  end.run = static_cast<std::uint16_t>(run_count_);
  // A sheet needs a byte for each record.
  end.count = offer.values.empty() || end.run != run_count_ ? RunEnd::count_max : 1;
  return run_count_++;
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

bool RunTable::any_has(std::uint32_t flags) const {
  return std::ranges::any_of(runs(), [&](const Run& run) { return (run.flags & flags) != 0; });
}

void RunTable::copy_to(Records& records) const {
  if (records.layouts.size() != layouts_->all().size()) records.layouts = layouts_->all();
  const auto resize = [this](auto&... columns) { (columns.resize(size_), ...); };
  resize(records.sensor, records.session, records.seq, records.stamp, records.logical, records.time,
         records.flags, records.layout, records.offset);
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
  sort_runs();
  row_room_ = 0;
  targets_.assign(run_count_, {});
  const std::span<Target> targets = targets_;
  const std::span<const Row> rows = std::span(rows_).first(size_);
  RunPlace any = 0;
  for (const Row& row : rows) {
    __builtin_prefetch(&row + 32);
    targets[row.run].count = (row.place & 0xFF) + 1;
    any |= row.place;
  }
  for (std::uint32_t start = 0; const std::uint32_t run : run_order_)
    targets[run].start = std::exchange(start, start + targets[run].count);
  for (std::size_t line = 0; line < streak_lines; ++line) {
    wobbles_[line].resize(wobble_of(any, line) != 0 ? size_ : 0);
    const std::span<std::int8_t> wobble = wobbles_[line];
    for (const Row& row : rows.first(wobble.size()))
      wobble[targets[row.run].start + (row.place & 0xFF)] = wobble_of(row.place, line);
  }
}

// This is the one copy of a record's values between its table and the sockets.
void RunTable::place_rows(std::uint8_t* sheets) {
  if (tickets_.size() < size_) tickets_.resize(size_ + size_ / 4);
  std::uint64_t* const tickets = tickets_.data();
  for (std::size_t row = 0; row < size_; row += 8) __builtin_prefetch(tickets + row, 1);
  const Target* const targets = targets_.data();
  const std::uint8_t* const values = values_.data();
  for (const Row& row : std::span(rows_).first(size_)) {
    const Target target = targets[row.run];
    const std::size_t nth = row.place & 0xFF;
    const std::uint8_t* const from = values + row.first_byte;
    __builtin_prefetch(from + 1024);
    tickets[target.start + nth] = row.ticket;
    copy_values(sheets + target.first_byte + nth * target.values_size, from, target.values_size);
  }
}

Body RunTable::encode(SheetWriter& sheets, const BatchContent& rest) {
  if (size_ == 0) return encode_body(sheets, rest);
  arrange();
  const auto layout_of = [this](std::uint32_t run) { return runs_[run].layout; };
  std::size_t values_size = 0;
  for (auto first = run_order_.begin(); first != run_order_.end();) {
    const auto end =
        std::ranges::upper_bound(first, run_order_.end(), layout_of(*first), {}, layout_of);
    values_size += write_sheet(sheets, {std::exchange(first, end), end});
  }
  CHECK(values_size == values_size_, "each record's values fit its layout");
  const Bytes after = encode_rest(rest);
  Bytes body(body_head_size);
  const SheetWriter::Written written = sheets.finish(body, after.size());
  place_rows(body.data() + body_head_size);
  return {close_body(std::move(body), after), written.least, written.greatest};
}

// Gives the size of its values.
std::size_t RunTable::write_sheet(SheetWriter& sheets, std::span<const std::uint32_t> its_runs) {
  const std::uint32_t layout = runs_[its_runs.front()].layout;
  const std::uint32_t values_size = layouts_->values_size(layout);
  const std::uint32_t start = targets_[its_runs.front()].start;
  const Target& last = targets_[its_runs.back()];
  SheetWriter::WholeSheet sheet{last.start + last.count - start, its_runs.size()};
  std::uint32_t wobbly = 0;
  for (std::size_t line = 0; line < streak_lines; ++line) {
    if (wobbles_[line].empty()) continue;
    const auto wobble = std::span(wobbles_[line]).subspan(start, sheet.records);
    if (std::ranges::none_of(wobble, std::identity())) continue;
    sheet.wobbles[line] = wobble;
    wobbly |= 1U << line;
  }
  const auto [columns, values_at] = sheets.add_sheet(layouts_->all()[layout], sheet);
  // A run of one record is given the steps of another, so that they widen no column.
  const auto longer =
      std::ranges::find_if(its_runs, [this](std::uint32_t run) { return targets_[run].count > 1; });
  auto step = longer != its_runs.end() ? runs_[*longer].step : Run().step;
  Instant least = end_of_time;
  Instant greatest = beginning_of_time;
  for (std::size_t nth = 0; nth < its_runs.size(); ++nth) {
    prefetch_after(its_runs[nth]);
    const Run& run = runs_[its_runs[nth]];
    Target& target = targets_[its_runs[nth]];
    if (target.count > 1) step = run.step;
    target.first_byte =
        static_cast<std::uint32_t>(values_at + (target.start - start) * values_size);
    target.values_size = values_size;
    const std::size_t end = target.start + target.count - start;
    const Line stamps{run.first[1], step[1],
                      (wobbly & 2) != 0 ? &wobbles_[1][target.start] : nullptr};
    least = std::min(least, Instant{Duration(run.first[1])});
    greatest = std::max(greatest, Instant{Duration(stamps[target.count - 1])});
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
  return sheet.records * values_size;
}

std::vector<std::uint32_t> RunTable::order() const {
  CHECK(run_order_.size() == run_count_, "only a table that is in a batch has its order");
  std::vector<std::uint32_t> rows(size_);
  for (std::uint32_t row = 0; row < size_; ++row)
    rows[targets_[rows_[row].run].start + (rows_[row].place & 0xFF)] = row;
  return rows;
}

}  // namespace freezeframe::gateway
