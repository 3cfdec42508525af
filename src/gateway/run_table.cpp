#include "gateway/run_table.h"

#include <algorithm>

#include "base/vectorised.h"

namespace freezeframe::gateway {
namespace {

// Fills a column with `entry(run, nth)` for each row.
template <class T, class Entry>
void spread(std::span<const RunTable::Run> runs, std::vector<T>& column, Entry entry) {
  const std::size_t rows = runs.empty() ? 0 : runs.back().first_row + runs.back().count;
  column.resize(rows);
  T* __restrict to = column.data();
  if (runs.size() == rows) {
    for (const RunTable::Run& run : runs) *to++ = entry(run, 0);
    return;
  }
  // A copy, which the column cannot overlap.
  for (const RunTable::Run run : runs) {
    for (std::uint32_t nth = 0; nth < run.count; ++nth) to[nth] = entry(run, nth);
    to += run.count;
  }
}

VECTORISED void fill_columns(std::span<const RunTable::Run> runs, const Layouts& layouts,
                             Records& records) {
  using Run = RunTable::Run;
  using Nth = std::uint32_t;
  spread(runs, records.sensor, [](const Run& run, Nth nth) { return run.sensor(nth); });
  spread(runs, records.session, [](const Run& run, Nth) { return run.key.session; });
  spread(runs, records.seq, [](const Run& run, Nth) { return run.key.seq; });
  spread(runs, records.stamp, [](const Run& run, Nth) { return run.stamp; });
  spread(runs, records.logical, [](const Run& run, Nth) { return run.logical; });
  spread(runs, records.time, [](const Run& run, Nth) { return run.time; });
  spread(runs, records.flags, [](const Run& run, Nth) { return run.flags; });
  spread(runs, records.layout, [](const Run& run, Nth) { return run.layout; });
  spread(runs, records.offset, [&](const Run& run, Nth nth) {
    return run.first_byte + nth * layouts.values_size(run.layout);
  });
}

VECTORISED void fill_tickets(std::span<const RunTable::Run> runs,
                             std::vector<std::uint64_t>& tickets) {
  spread(runs, tickets, [](const RunTable::Run& run, std::uint32_t) { return run.ticket; });
}

}  // namespace

void RunTable::clear() {
  run_count_ = 0;
  causes_.clear();
  effects_.clear();
  rows_ = bytes_ = 0;
}

void RunTable::add(Frame frame, std::uint32_t layout) {
  const Offer& first = frame.front();
  const std::size_t size = first.values.size();
  add_rows(first, first.flags, {Instant{first.time.time_since_epoch()}}, layout,
           static_cast<std::uint32_t>(frame.size()));
  std::uint8_t* to = room_for(frame.size() * size);
  for (const Offer& offer : frame) {
    copy({offer.values.data(), size}, to);
    to += size;
  }
}

// What it adds is zeroed and may be cut off again, so it adds little.
void RunTable::grow() { values_.resize(bytes_ + bytes_ / 4 + 512); }

void RunTable::keep_causes(std::span<const Token> causes) {
  causes_.insert(causes_.end(), causes.begin(), causes.end());
  effects_.resize(causes_.size(), rows_ - 1);
}

ByteSpan RunTable::values_of(const Run& run, std::uint32_t nth) const {
  const std::size_t size = layouts_.values_size(run.layout);
  return {values_.data() + run.first_byte + nth * size, size};
}

Record RunTable::record(const Run& run, std::uint32_t nth) const {
  return {{run.sensor(nth), run.key.session, run.key.seq},
          {run.stamp, run.logical},
          run.time,
          run.flags,
          &layouts_.all()[run.layout],
          values_of(run, nth)};
}

Offer RunTable::offer(const Run& run, std::uint32_t nth) const {
  const auto rows = std::ranges::equal_range(effects_, run.first_row + nth);
  return {{run.sensor(nth), run.key.session, run.key.seq},
          run.time,
          run.flags,
          values_of(run, nth),
          std::span(causes_).subspan(rows.begin() - effects_.begin(), rows.size()),
          run.ticket};
}

void RunTable::lend(Records& records) {
  if (records.layouts.size() != layouts_.all().size()) records.layouts = layouts_.all();
  fill_columns(runs(), layouts_, records);
  values_.resize(bytes_);
  values_.swap(records.values);
}

void RunTable::list_tickets(std::vector<std::uint64_t>& tickets) const {
  fill_tickets(runs(), tickets);
}

}  // namespace freezeframe::gateway
