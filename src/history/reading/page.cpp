#include "history/reading/page.h"

#include <utility>

#include "base/columns.h"
#include "history/reading/latest.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t slices_to_reserve_for_max = 64;

// Hundreds of sensors share each stamp. Unless those come in order, a comparison sort of the ties
// would take most of the time.
bool has_ties_in_order(const Records& records) {
  constexpr std::size_t few = 256;  // Comparing them costs less than counting digits.
  bool in_order = true;
  for (std::size_t row = 1; row < records.size(); ++row) {
    in_order &= records.stamp[row] != records.stamp[row - 1] ||
                records.sensor[row] >= records.sensor[row - 1];
  }
  return in_order || records.size() <= few;
}

void cut_to(RangePage& page, std::size_t count) {
  Records& records = page.records;
  if (count == records.size()) return;
  records.values.resize(records.offset[count]);
  for_each_plain_column([&](auto column) { (records.*column).resize(count); });
  records.layout.resize(count);
  records.offset.resize(count);
  if (!page.reasons.empty()) page.reasons.resize(count);
}

}  // namespace

std::vector<std::uint32_t> range_order(const Records& records) {
  RadixOrder order;
  put_in_range_order(records, order);
  return std::move(order.rows());
}

void put_in_range_order(const Records& records, RadixOrder& radix) {
  radix.reset(records.size());
  const bool by_sensor = !has_ties_in_order(records);
  if (by_sensor) {
    std::vector<std::int64_t> sensors(records.size());
    std::ranges::transform(records.sensor, sensors.begin(), [](SensorId id) { return raw(id); });
    radix.sort_by(sensors);
  }
  if (by_sensor || !std::ranges::is_sorted(records.stamp)) radix.sort_by(ticks_of(records.stamp));
  std::vector<std::uint32_t>& order = radix.rows();
  const auto before = [&](std::uint32_t a, std::uint32_t b) {
    return std::tie(records.logical[a], records.sensor[a], records.session[a], records.seq[a]) <
           std::tie(records.logical[b], records.sensor[b], records.session[b], records.seq[b]);
  };
  for (auto first = order.begin(); first != order.end();) {
    const auto last = std::find_if(first, order.end(), [&](std::uint32_t row) {
      return records.stamp[row] != records.stamp[*first];
    });
    if (!std::is_sorted(first, last, before)) std::stable_sort(first, last, before);
    first = last;
  }
}

void reserve(Records& table, std::size_t records, std::size_t values) {
  for_each_plain_column([&](auto column) { (table.*column).reserve(records); });
  table.layout.reserve(records);
  table.offset.reserve(records);
  table.values.reserve(values);
}

RangePosition position_through(Instant instant) {
  return {{instant, UINT32_MAX}, {SensorId{UINT32_MAX}, UINT32_MAX, UINT64_MAX}};
}

Instant start_of(const RangeQuery& query) {
  if (!query.after || query.after->stamp.instant <= query.from) return query.from;
  const Instant reached = query.after->stamp.instant;
  return *query.after == position_through(reached) ? reached : reached - 1ns;
}

RangePosition PageBuilder::first() const {
  const RangePosition from = position_through(query_.from);
  return std::max(from, query_.after.value_or(from));
}

void PageBuilder::add(const Records& records, std::span<const Verdict> reasons) {
  const RangePosition first = this->first();
  const RangePosition last = this->last();
  rows_.clear();
  for (std::uint32_t row = 0; row < records.size(); ++row) {
    const Instant stamp = records.stamp[row];
    if (selects(query_.sensors, records.sensor[row]) &&
        (stamp > first.stamp.instant || position_of(records, row) > first) &&
        (stamp < last.stamp.instant || position_of(records, row) <= last)) {
      rows_.push_back(row);
    }
  }
  if (rows_.size() == records.size()) {
    page_.records.append(records, 0, records.size());
  } else {
    page_.records.append(records, rows_);
  }
  if (!reasons.empty()) {
    for (const std::uint32_t row : rows_) page_.reasons.push_back(reasons[row]);
  }
  trim_if_large();
}

void PageBuilder::add_selected(const Records& records) {
  if (records.empty()) return;
  const auto [least, greatest] = std::ranges::minmax(records.stamp);
  if (least <= first().stamp.instant || position_through(greatest) > last()) return add(records);
  page_.records.append(records, 0, records.size());
  trim_if_large();
}

// A slice fits the cache and a page does not. So each is sorted by itself, and the page not at all.
void PageBuilder::add_slices(const Records& records) {
  if (records.empty() || records.sensor.front() == records.sensor.back())
    return add_selected(records);
  Records& page = page_.records;
  const std::vector<std::uint32_t> order = range_order(records);
  const auto position = [&](std::uint32_t row) { return position_of(records, row); };
  const auto from = std::ranges::upper_bound(order, first(), {}, position);
  const std::span rows(from, std::ranges::upper_bound(from, order.end(), last(), {}, position));
  if (rows.empty()) return;
  const bool follows = trimmed_ == page.size() &&
                       (page.empty() || position_of(page, page.size() - 1) < position(rows[0]));
  // Growing it step by step would copy it again. It is mostly given up when half full.
  if (!page.empty() && rows.size() >= query_.records_max / slices_to_reserve_for_max) {
    const std::size_t room = query_.records_max / 2 + 2 * rows.size();
    if (page.sensor.capacity() < query_.records_max / 2)
      reserve(page, room, std::min(room * (page.values.size() / page.size() + 1), values_max_));
  }
  page.append(records, rows);
  if (follows && fits()) trimmed_ = page.size();
  trim_if_large();
}

bool PageBuilder::fits() const {
  return page_.records.size() <= query_.records_max && page_.records.values.size() <= values_max_;
}

// Trimming sorts, so after the first time it waits for as much again.
void PageBuilder::trim_if_large() {
  const std::size_t slack = last_ || trims_when_full_ ? 2 : 1;
  if (page_.records.size() > slack * query_.records_max ||
      page_.records.values.size() > slack * values_max_ + values_size_max) {
    trim();
  }
}

Result<> PageBuilder::add_saved(const std::vector<BatchRef>& batches, BatchReader& reader) {
  const Instant start = start_of(query_);
  std::vector<std::pair<Instant, std::size_t>> order;
  for (std::size_t i = 0; i < batches.size(); ++i) {
    const TimeSpan& span = batches[i].stamps;
    if (span.meets(start, query_.to)) order.emplace_back(span.least, i);
  }
  std::ranges::sort(order);
  trims_when_full_ = true;
  for (const auto& [least, i] : order) {
    if (is_full_before(least)) trim();
    if (!has_room_for(least)) break;
    if (query_.sensors) {
      add(*TRY(reader.read_saved(batches[i], query_.sensors)));
    } else {
      add_selected(TRY(reader.read(batches[i]))->saved);
    }
  }
  trims_when_full_ = false;
  trim_if_large();
  return {};
}

bool PageBuilder::is_full_before(Instant stamp) const {
  const std::vector<Instant>& stamps = page_.records.stamp;
  return stamps.size() > query_.records_max &&
         std::cmp_greater(std::ranges::count_if(stamps, [=](Instant each) { return each < stamp; }),
                          query_.records_max);
}

bool PageBuilder::half_full() const {
  return 2 * page_.records.size() > query_.records_max ||
         2 * page_.records.values.size() > values_max_;
}

void PageBuilder::trim() {
  const Records& records = page_.records;
  // One sensor's stamps usually rise.
  if (records.size() == trimmed_ ||
      (fits() &&
       std::ranges::adjacent_find(records.stamp, std::greater_equal()) == records.stamp.end())) {
    return;
  }
  std::vector<std::uint32_t> order = range_order(records);
  std::size_t count = 0;
  for (std::size_t values = 0;
       count < order.size() && count < query_.records_max && values < values_max_; ++count) {
    values += records.values_of(order[count]).size();
  }
  // A key may be rejected twice, and the next page could not start between the two.
  while (count < order.size() &&
         position_of(records, order[count]) == position_of(records, order[count - 1])) {
    ++count;
  }
  if (count < order.size()) last_ = position_of(records, order[count - 1]);
  trimmed_ = count;
  if (std::ranges::is_sorted(order)) return cut_to(page_, count);
  order.resize(count);
  RangePage trimmed{{.layouts = records.layouts}};
  trimmed.records.append(records, order);
  if (!page_.reasons.empty()) {
    for (const std::uint32_t row : order) trimmed.reasons.push_back(page_.reasons[row]);
  }
  page_ = std::move(trimmed);
}

RangePage PageBuilder::finish() {
  trim();
  page_.cut_short = last_.has_value();
  return std::move(page_);
}

}  // namespace freezeframe::storage
