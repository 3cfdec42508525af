#include "reader/window_decoder.h"

#include "base/vectorised.h"
#include "history/blocks/copy_field.h"
#include "history/reading/page.h"

namespace freezeframe::reads {
namespace {

using storage::Column;
using storage::RunColumns;

constexpr std::size_t page_rows_max = 1 << 12;
constexpr std::size_t page_bytes_max = 1 << 20;

template <class T>
T entry_as(std::uint64_t entry) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(entry);
  } else {
    return T{Duration{static_cast<std::int64_t>(entry)}};
  }
}

// Writes `make(i, entry)` for so many of the column's entries, from row `first` on.
template <class T, class Make>
void put_entries(const Column& column, std::size_t first, std::size_t count, T* __restrict to,
                 Make make) {
  if (column.is_line()) {
    std::uint64_t entry = column[first];
    const std::uint64_t step = column.step;
    for (std::size_t i = 0; i < count; ++i, entry += step) to[i] = entry_as<T>(make(i, entry));
    return;
  }
  const std::uint64_t* entries = column.entries.data() + first;
  for (std::size_t i = 0; i < count; ++i) to[i] = entry_as<T>(make(i, entries[i]));
}

template <class T>
void put_entries(const Column& column, std::size_t first, std::size_t count, T* to) {
  put_entries(column, first, count, to, [](std::size_t, std::uint64_t entry) { return entry; });
}

bool ends_an_instant(const RangePosition& position) {
  return position == storage::position_through(position.stamp.instant);
}

// How many of the run's rows lie at or before the position.
std::size_t count_through(const RunColumns& run, const RangePosition& position) {
  std::size_t count = run.count_through(position.stamp.instant);
  if (ends_an_instant(position)) return count;
  const auto position_of = [&](std::size_t row) -> RangePosition {
    return {{run.stamp(row), static_cast<std::uint32_t>(run.logicals[row])},
            {run.sensor, static_cast<std::uint32_t>(run.sessions[row]), run.seqs[row]}};
  };
  while (count > 0 && position_of(count - 1) > position) --count;
  return count;
}

// Adds so many rows, and gives the first.
PackedRecords::Place extend(Records& records, std::size_t rows, std::size_t values) {
  const PackedRecords::Place end{records.size(), records.values.size()};
  resize(records, {end.row + rows, end.values + values});
  return end;
}

VECTORISED void put_keys(const DecodedRun& run, Records& into, std::size_t row) {
  std::fill_n(&into.sensor[row], run.count, run.columns.sensor);
  put_entries(run.columns.sessions, run.first, run.count, &into.session[row]);
  put_entries(run.columns.seqs, run.first, run.count, &into.seq[row]);
  put_entries(run.columns.logicals, run.first, run.count, &into.logical[row]);
}

void append(const DecodedRun& run, Records& into) {
  const std::size_t size = size_of(*run.layout);
  const auto [row, at] = extend(into, run.count, run.count * size);
  put_keys(run, into, row);
  run.put_stamps(&into.stamp[row]);
  run.put_times(&into.stamp[row], &into.time[row]);
  run.put_flags(&into.flags[row]);
  std::fill_n(&into.layout[row], run.count, into.intern(*run.layout));
  put_entries({at, size}, 0, run.count, &into.offset[row]);
  std::uint8_t* to = into.values.data() + at;
  for (std::size_t channel = 0; const Field& field : *run.layout) {
    storage::copy_field(field, run.count, run.values[channel++], field.size, to, size);
    to += field.size;
  }
}

// Gives the place after those rows.
PackedRecords::Place append(const ScanPage& page, PackedRecords::Place from, std::size_t count,
                            RecordPage& into) {
  Records& records = into.records;
  const std::size_t size = page.records.size_of_values(from.row, count);
  const PackedRecords::Place to = extend(records, count, size);
  page.records.unpack(from, count, records, to);
  const std::vector<Layout>& layouts = page.records.layouts;
  if (layouts.size() > 1 || records.intern(layouts[0]) != 0) {
    std::vector<std::optional<std::uint32_t>> numbers(layouts.size());
    for (std::uint32_t& layout : std::span(records.layout).subspan(to.row)) {
      std::optional<std::uint32_t>& number = numbers[layout];
      if (!number) number = records.intern(layouts[layout]);
      layout = *number;
    }
  }
  if (!page.reasons.empty()) {
    const auto reasons = std::span(page.reasons).subspan(from.row, count);
    into.reasons.insert(into.reasons.end(), reasons.begin(), reasons.end());
  }
  return {from.row + count, from.values + size};
}

std::size_t widest_of(const std::vector<Layout>& layouts) {
  std::size_t size = 1;
  for (const Layout& layout : layouts) size = std::max(size, size_of(layout));
  return size;
}

// Of the next so many. Each counts with its own size, so that one wide sensor does not make every
// page short.
template <class SizeOf>
std::size_t rows_in_a_page(std::size_t left, std::size_t widest, SizeOf size_of_next) {
  const std::size_t most = std::min(left, page_rows_max);
  if (most * widest <= page_bytes_max) return most;
  std::size_t rows = 1;
  for (std::size_t bytes = size_of_next(0);
       rows < most && (bytes += size_of_next(rows)) <= page_bytes_max;)
    ++rows;
  return rows;
}

void clear(RecordPage& page) {
  page.records.clear();
  page.records.layouts.clear();
  page.reasons.clear();
}

VECTORISED void put_stamps_of(const DecodedRun& run, Instant* to) {
  put_entries(run.columns.stamps, run.first, run.count, to);
}

VECTORISED void put_times_of(const DecodedRun& run, const Instant* stamps, SensorTime* to) {
  put_entries(run.columns.leads, run.first, run.count, to, [=](std::size_t i, std::uint64_t lead) {
    return lead + stamps[i].time_since_epoch().count();
  });
}

VECTORISED void put_flags_of(const DecodedRun& run, std::uint32_t* to) {
  put_entries(run.columns.flags, run.first, run.count, to);
}

}  // namespace

void DecodedRun::put_stamps(Instant* to) const { put_stamps_of(*this, to); }
void DecodedRun::put_flags(std::uint32_t* to) const { put_flags_of(*this, to); }
void DecodedRun::put_times(const Instant* stamps, SensorTime* to) const {
  put_times_of(*this, stamps, to);
}

bool WindowDecoder::list_runs(const ScanWindow& window) {
  listed_.clear();
  for (const ScanWindow::Part& part : window.parts) {
    for (const storage::SensorRun& run : part.page->runs)
      listed_.push_back({&run, part.page.get()});
  }
  if (!window.needs_order) return window.has_only_runs();
  // A stable sort by stamp then leaves each tie in order.
  const auto sensor_of = [](const Listed& each) { return each.run->sensor; };
  if (!std::ranges::is_sorted(listed_, {}, sensor_of))
    std::ranges::stable_sort(listed_, {}, sensor_of);
  const auto has_moved = [](const Listed& one, const Listed& next) {
    return one.run->sensor == next.run->sensor && one.page->group != next.page->group;
  };
  return window.has_only_runs() && std::ranges::adjacent_find(listed_, has_moved) == listed_.end();
}

const WindowDecoder::Shape& WindowDecoder::shape_of(const Layout& stored,
                                                    const ChannelRun& wanted) {
  const auto [found, is_new] = shapes_.try_emplace({&stored, &wanted});
  Shape& shape = found->second;
  if (!is_new) return shape;
  std::vector<std::size_t> offsets{0};
  for (const Field& field : stored) offsets.push_back(offsets.back() + field.size);
  for (const PickedChannel& pick : picks_in(wanted, stored)) {
    shape.layout.push_back(stored[pick.channel]);
    shape.offsets.push_back(offsets[pick.channel]);
  }
  return shape;
}

Result<> WindowDecoder::decode_listed(const ScanWindow& window, bool with_keys,
                                      const TakeRun& take) {
  shapes_.clear();
  logicals_.clear();
  rows_ = 0;
  is_in_order_ = true;
  const ScanPage* last_page = nullptr;
  RangePosition after;
  RangePosition through;
  bool needs_keys = false;
  for (const auto& [run, page] : listed_) {
    if (std::exchange(last_page, page) != page) {
      after = std::max(window.after, page->after);
      through = std::min(window.through, page->through);
      needs_keys = with_keys || !ends_an_instant(after) || !ends_an_instant(through);
    }
    const ChannelRun& wanted = run_for(*page->plan, run->sensor);
    TRY(codec_.get_columns(*run, page->layouts, columns_,
                           {through.stamp.instant, wanted.picks, needs_keys, after.stamp.instant}));
    if (columns_.count == 0) continue;
    const std::size_t first = std::max(columns_.first_own(), count_through(columns_, after));
    const std::size_t last = count_through(columns_, through);
    if (first >= last) continue;
    const Shape& shape = shape_of(*columns_.layout, wanted);
    values_.resize(shape.layout.size());
    for (std::size_t i = 0; i < values_.size(); ++i) {
      values_[i] =
          columns_.values.data() + shape.offsets[i] * columns_.count + first * shape.layout[i].size;
    }
    DecodedRun decoded{columns_, first, last - first, &shape.layout, values_};
    if (window.needs_order) note_for_order(decoded);
    TRY(take(decoded));
  }
  return {};
}

void WindowDecoder::note_for_order(const DecodedRun& run) {
  const RunColumns& columns = run.columns;
  is_in_order_ = is_in_order_ && (rows_ == 0 || columns.stamp(run.first) > last_stamp_);
  last_stamp_ = columns.stamp(run.first + run.count - 1);
  if (!columns.logicals.is_constant() || columns.logicals.first != 0) {
    logicals_.resize(rows_ + run.count);
    put_entries(columns.logicals, run.first, run.count, &logicals_[rows_]);
  }
  rows_ += run.count;
}

std::span<const std::uint32_t> WindowDecoder::order_by(std::span<const Instant> stamps) {
  if (is_in_order_) return {};
  order_.reset(rows_);
  if (!logicals_.empty()) {
    logicals_.resize(rows_);
    order_.sort_by(logicals_);
  }
  order_.sort_by(storage::ticks_of(stamps));
  return order_.rows();
}

RecordPage& WindowDecoder::add_page() {
  if (pages_used_ == pages_.size()) pages_.emplace_back();
  clear(pages_[pages_used_]);
  return pages_[pages_used_++];
}

// The parts as they lie.
Result<> WindowDecoder::add_unordered(const ScanWindow& window) {
  for (const auto& [page, first, count] : window.parts) {
    const PackedRecords& records = page->records;
    const std::size_t widest = widest_of(records.layouts);
    for (PackedRecords::Place next = first; next.row < first.row + count;) {
      const std::size_t rows = rows_in_a_page(
          first.row + count - next.row, widest,
          [&](std::size_t nth) { return records.size_of_values(next.row + nth, 1); });
      next = append(*page, next, rows, add_page());
    }
  }
  Records* open = nullptr;
  return decode_listed(window, true, [&](const DecodedRun& run) -> Result<> {
    if (open == nullptr || open->size() >= page_rows_max || open->values.size() >= page_bytes_max)
      open = &add_page().records;
    append(run, *open);
    return {};
  });
}

void WindowDecoder::add_ordered(const RecordPage& all) {
  const std::size_t widest = widest_of(all.records.layouts);
  for (std::span<const std::uint32_t> left = order_.rows(); !left.empty();) {
    const std::span<const std::uint32_t> rows =
        left.first(rows_in_a_page(left.size(), widest, [&](std::size_t nth) {
          return all.records.values_of(left[nth]).size();
        }));
    RecordPage& page = add_page();
    page.records.append(all.records, rows);
    for (std::size_t i = 0; !all.reasons.empty() && i < rows.size(); ++i)
      page.reasons.push_back(all.reasons[rows[i]]);
    left = left.subspan(rows.size());
  }
}

Result<std::span<RecordPage>> WindowDecoder::pages_of(const ScanWindow& window) {
  pages_used_ = 0;
  const bool has_only_runs = list_runs(window);
  const bool is_one_page = window.parts.size() == 1;
  const bool is_one_sensor =
      has_only_runs && !listed_.empty() && listed_[0].run->sensor == listed_.back().run->sensor;
  if (window.needs_order ? is_one_sensor || (is_one_page && listed_.empty()) : is_one_page) {
    TRY(add_unordered(window));
    return std::span(pages_).first(pages_used_);
  }
  clear(unordered_);
  for (const auto& [page, first, count] : window.parts) {
    if (count > 0) append(*page, first, count, unordered_);
  }
  TRY(decode_listed(window, true, [this](const DecodedRun& run) -> Result<> {
    append(run, unordered_.records);
    return {};
  }));
  if (!has_only_runs || !window.needs_order) {
    storage::put_in_range_order(unordered_.records, order_);
  } else if (order_by(unordered_.records.stamp).empty()) {
    order_.reset(rows_);
  }
  add_ordered(unordered_);
  return std::span(pages_).first(pages_used_);
}

}  // namespace freezeframe::reads
