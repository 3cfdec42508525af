#include "gateway/records/run_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace freezeframe::gateway {
namespace {

using Row = RunTable::Row;

// By layout, then by sensor, and then as they came. It counts them, so the sensors of one group
// mostly take a single pass. It fetches the values too, which are then read in no order.
void sort_rows(std::span<const Row> rows, const std::uint8_t* values,
               std::vector<std::uint32_t>& order) {
  thread_local std::vector<std::uint64_t> all_keys;
  thread_local std::vector<std::uint32_t> all_places;
  thread_local std::vector<std::uint32_t> spare;
  all_keys.resize(rows.size());
  const std::span<std::uint64_t> keys = all_keys;
  std::uint32_t least = UINT32_MAX;
  std::uint32_t greatest = 0;
  std::uint32_t last_layout = 0;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const std::uint32_t sensor = raw(rows[row].key.sensor);
    __builtin_prefetch(&rows[row] + 48);
    __builtin_prefetch(values + rows[row].first_byte);
    least = std::min(least, sensor);
    greatest = std::max(greatest, sensor);
    last_layout = std::max(last_layout, rows[row].layout);
    keys[row] = std::uint64_t{rows[row].layout} << 32 | sensor;
  }
  const std::uint64_t width = std::uint64_t{greatest - least} + 1;
  for (std::uint64_t& key : keys)
    key = (key >> 32) * width + (static_cast<std::uint32_t>(key) - least);

  const std::uint64_t last_key = (last_layout + 1) * width - 1;
  const std::size_t key_bits = std::bit_width(last_key | 1);
  const std::size_t passes = (key_bits - 1) / std::bit_width(4 * rows.size() + 64) + 1;
  const std::size_t bits = (key_bits - 1) / passes + 1;
  const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
  std::iota(order.begin(), order.end(), 0);
  for (std::size_t shift = 0; shift < key_bits; shift += bits) {
    all_places.assign(std::min(mask, last_key >> shift) + 1, 0);
    spare = order;
    const std::span<std::uint32_t> places = all_places;
    for (const std::uint64_t key : keys) ++places[key >> shift & mask];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const std::uint32_t row : spare) order[places[keys[row] >> shift & mask]++] = row;
  }
}

}  // namespace

void RunTable::clear() {
  causes_.clear();
  effects_.clear();
  arrivals_.clear();
  size_ = values_size_ = bytes_ = 0;
}

// What it adds is zeroed and may be cut off again, so it adds little.
void RunTable::grow(std::size_t values_size) {
  if (size_ == rows_.size()) rows_.resize(size_ + size_ / 4 + 8);
  const std::size_t needed = values_size_ + values_size;
  if (needed > values_.size()) values_.resize(needed + needed / 4 + 512);
}

void RunTable::keep_the_rest(const Offer& offer, std::uint32_t flags) {
  bytes_ += offer.causes.size_bytes();
  causes_.insert(causes_.end(), offer.causes.begin(), offer.causes.end());
  effects_.resize(causes_.size(), static_cast<std::uint32_t>(size_ - 1));
  if ((flags & unjudged) == 0) return;
  bytes_ += (size_ - arrivals_.size()) * sizeof(Uptime);
  arrivals_.resize(size_, came_of(offer));
}

void RunTable::write(SheetWriter& sheets, std::vector<std::uint32_t>& order) const {
  order.resize(size_);
  if (size_ == 0) return;
  sort_rows(rows(), values_.data(), order);
  std::uint32_t layout = UINT32_MAX;
  for (std::size_t nth = 0, last = size_ - 1; nth <= last; ++nth) {
    __builtin_prefetch(&rows_[order[std::min(nth + rows_ahead, last)]]);
    const ByteSpan soon = values_of(rows_[order[std::min(nth + rows_ahead / 2, last)]]);
    __builtin_prefetch(soon.data());
    __builtin_prefetch(soon.data() + soon.size());
    const std::uint32_t row = order[nth];
    if (std::exchange(layout, rows_[row].layout) != rows_[row].layout)
      sheets.begin(layouts_->all()[layout]);
    Record each = record(row);
    each.flags &= ~own_flags;
    sheets.add(each);
  }
}

void RunTable::lend(Records& records) {
  if (records.layouts.size() != layouts_->all().size()) records.layouts = layouts_->all();
  const auto resize = [this](auto&... columns) { (columns.resize(size_), ...); };
  resize(records.sensor, records.session, records.seq, records.stamp, records.logical, records.time,
         records.flags, records.layout, records.offset);
  std::size_t row = 0;
  for (const Row& kept : rows()) {
    __builtin_prefetch(&kept + 2 * rows_ahead);
    records.sensor[row] = kept.key.sensor;
    records.session[row] = kept.key.session;
    records.seq[row] = kept.key.seq;
    records.stamp[row] = kept.stamp;
    records.logical[row] = kept.logical;
    records.time[row] = kept.time;
    records.flags[row] = kept.flags;
    records.layout[row] = kept.layout;
    records.offset[row++] = kept.first_byte;
  }
  values_.resize(values_size_);
  values_.swap(records.values);
}

void RunTable::list_tickets(std::vector<std::uint64_t>& tickets) const {
  tickets.resize(size_);
  std::ranges::transform(rows(), tickets.begin(), &Row::ticket);
}

}  // namespace freezeframe::gateway
