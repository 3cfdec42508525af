#include "gateway/records/run_table.h"

#include <algorithm>
#include <utility>

#include "base/vectorised.h"

namespace freezeframe::gateway {
namespace {

using Run = RunTable::Run;
using Difference = RunTable::Difference;

template <class T, class Entry>
[[gnu::always_inline]] inline void fill(T* __restrict column, const Run& run, Entry entry) {
  column += run.first_row;
  for (std::uint32_t nth = 0; nth < run.count; ++nth) column[nth] = entry(nth);
}

[[gnu::always_inline]] inline void fill_rows(const Run& run, std::size_t values_size,
                                             Records& records) {
  fill(records.sensor.data(), run,
       [&](std::uint32_t nth) { return SensorId{raw(run.key.sensor) + nth}; });
  fill(records.offset.data(), run,
       [&](std::uint32_t nth) { return run.first_byte + nth * values_size; });
  const auto repeat = [&]<class T>(std::vector<T>& column, T entry) {
    fill(column.data(), run, [entry](std::uint32_t) { return entry; });
  };
  repeat(records.session, run.key.session);
  repeat(records.seq, run.key.seq);
  repeat(records.stamp, run.stamp);
  repeat(records.logical, run.logical);
  repeat(records.time, run.time);
  repeat(records.flags, run.flags);
  repeat(records.layout, run.layout);
}

[[gnu::always_inline]] inline void add_differences(const Run& run,
                                                   const Difference* __restrict each,
                                                   Records& records) {
  SensorId* __restrict sensor = &records.sensor[run.first_row];
  std::uint64_t* __restrict seq = &records.seq[run.first_row];
  Instant* __restrict stamp = &records.stamp[run.first_row];
  SensorTime* __restrict time = &records.time[run.first_row];
  for (std::uint32_t nth = 0; nth < run.count; ++nth) {
    sensor[nth] = SensorId{raw(sensor[nth]) + each[nth].sensor};
    seq[nth] += each[nth].seq;
    stamp[nth] += Duration{each[nth].stamp_ns};
    time[nth] += Duration{each[nth].time_ns};
  }
}

VECTORISED void fill_columns(std::span<const Run> runs, const Difference* differences,
                             const Layouts& layouts, Records& records) {
  for (const Run run : runs) {
    // Most runs have one row or hundreds, and for one the compiler leaves out the loops.
    if (run.count == 1) {
      fill_rows(run, 0, records);
    } else {
      fill_rows(run, layouts.values_size(run.layout), records);
      if (run.ragged) add_differences(run, differences + run.first_row, records);
    }
  }
}

}  // namespace

void RunTable::clear() {
  run_count_ = 0;
  causes_.clear();
  effects_.clear();
  arrivals_.clear();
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

// It also makes room for the next row.
void RunTable::make_ragged(Run& run) {
  if (rows_ >= differences_.size()) differences_.resize(rows_ + rows_ / 4 + 64);
  if (std::exchange(run.ragged, 1) == 0)
    std::fill_n(&differences_[run.first_row], run.count, Difference{});
}

void RunTable::keep_causes(std::span<const Token> causes) {
  causes_.insert(causes_.end(), causes.begin(), causes.end());
  effects_.resize(causes_.size(), static_cast<std::uint32_t>(rows_ - 1));
}

Record RunTable::record(std::size_t row) const {
  const Run& run = *(std::ranges::upper_bound(runs(), row, {}, &Run::first_row) - 1);
  const auto nth = static_cast<std::uint32_t>(row - run.first_row);
  const Difference difference = this->difference(run, nth);
  const std::size_t size = layouts_->values_size(run.layout);
  return {key(run, nth, difference),
          {run.stamp + Duration{difference.stamp_ns}, run.logical},
          run.time + Duration{difference.time_ns},
          run.flags,
          &layouts_->all()[run.layout],
          {values_.data() + run.first_byte + nth * size, size}};
}

void RunTable::lend(Records& records) {
  if (records.layouts.size() != layouts_->all().size()) records.layouts = layouts_->all();
  const auto resize = [this](auto&... columns) { (columns.resize(rows_), ...); };
  resize(records.sensor, records.session, records.seq, records.stamp, records.logical, records.time,
         records.flags, records.layout, records.offset);
  fill_columns(runs(), differences_.data(), *layouts_, records);
  values_.resize(bytes_);
  values_.swap(records.values);
}

void RunTable::list_tickets(std::vector<std::uint64_t>& tickets) const {
  tickets.resize(rows_);
  for (const Run& run : runs()) {
    const std::span own = std::span(tickets).subspan(run.first_row, run.count);
    std::ranges::fill(own, run.ticket);
    if (!run.ragged) continue;
    const Difference* each = &differences_[run.first_row];
    for (std::uint64_t& ticket : own) ticket += each++->ticket;
  }
}

}  // namespace freezeframe::gateway
