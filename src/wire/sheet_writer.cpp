#include "wire/sheet_writer.h"

#include <numeric>

#include "base/check.h"
#include "base/vectorised.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

VECTORISED void put_head_column(Bytes& out, std::span<const std::uint64_t> entries) {
  put_narrow_column<std::uint64_t>(out, 0, [&](auto use) {
    use(entries.size(), [from = entries.data()](std::size_t i) { return from[i]; });
  });
}

// A stable sort by counting, with a pass for each byte in which the keys differ.
template <class T>
void sort_rows_by(const std::vector<T>& keys, std::vector<std::uint32_t>& rows,
                  std::vector<std::uint32_t>& spare) {
  const auto key = [&](std::size_t row) { return static_cast<std::uint32_t>(keys[row]); };
  std::uint32_t differing = 0;
  for (std::size_t row = 0; row < keys.size(); ++row) differing |= key(row) ^ key(0);
  for (unsigned shift = 0; shift < 32; shift += 8) {
    if ((differing >> shift & 0xFF) == 0) continue;
    std::array<std::uint32_t, 256> places{};
    for (std::size_t row = 0; row < keys.size(); ++row) ++places[key(row) >> shift & 0xFF];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const std::uint32_t row : rows) spare[places[key(row) >> shift & 0xFF]++] = row;
    std::swap(rows, spare);
  }
}

}  // namespace

void SheetWriter::begin(const Layout& layout) {
  close_sheet();
  scratch_.clear();
  put_layout(scratch_, layout);
  put(scratch_);
  counts_at_ = size_;
  room(2 * sizeof(std::uint32_t));
  values_size_ = size_of(layout);
}

void SheetWriter::add(const Streak& streak) {
  if (values_size_ == 0) {
    for (std::uint32_t i = 0; i < streak.count; ++i) add(streak[i]);
    return;
  }
  close_streak();
  if (streak.count == 0) return;
  const std::array lines{streak.seqs, streak.stamps, streak.times};
  open_ = {streak.sensor, streak.session, streak.logical, streak.flags, streak.count, {},
           open_.step};
  for (std::size_t line = 0; line < streak_lines; ++line) {
    open_.first[line] = lines[line].first;
    if (streak.count > 1) open_.step[line] = lines[line].step;
    if (lines[line].wobble != nullptr)
      std::copy_n(lines[line].wobble, streak.count, wobble_room(line, streak.count));
  }
  put({streak.values, streak.count * values_size_});
  records_ += streak.count;
  close_streak();
}

void SheetWriter::order_rows(const Records& records) {
  order_.resize(records.size());
  next_order_.resize(records.size());
  std::iota(order_.begin(), order_.end(), 0);
  sort_rows_by(records.sensor, order_, next_order_);
  sort_rows_by(records.layout, order_, next_order_);
}

std::span<const std::uint32_t> SheetWriter::add(const Records& records) {
  order_rows(records);
  std::uint32_t layout = UINT32_MAX;
  for (const std::uint32_t row : order_) {
    if (std::exchange(layout, records.layout[row]) != records.layout[row])
      begin(records.layouts[layout]);
    const Record record = records[row];
    CHECK(record.values.size() == values_size_, "a record's values fit its layout");
    add(record);
  }
  return order_;
}

SheetWriter::Room SheetWriter::add_sheet(const Layout& layout, const WholeSheet& sheet) {
  begin(layout);
  Room room{.values_at = size_ + hole_bytes_};
  hole_bytes_ += holes_.emplace_back(size_, sheet.records * values_size_).second;
  records_ = sheet.records;
  streaks_ = sheet.streaks;
  for (std::size_t line = 0; line < streak_lines; ++line)
    wobbles_[line].assign(sheet.wobbles[line].begin(), sheet.wobbles[line].end());
  for (std::size_t column = 0; column < head::columns; ++column) {
    if (heads_[column].size() < streaks_) heads_[column].resize(streaks_ + streaks_ / 4);
    room.heads[column] = heads_[column].data();
  }
  return room;
}

// A streak of one record keeps the steps of the one before, so that they widen no column.
void SheetWriter::close_streak() {
  if (open_.count == 0) return;
  if (streaks_ == heads_[0].size()) {
    for (std::vector<std::uint64_t>& column : heads_) column.resize(2 * streaks_ + 64);
  }
  CHECK(streaks_ == 0 || heads_[head::sensor][streaks_ - 1] <= raw(open_.sensor),
        "a sheet is in order of sensor");
  const auto [seq, stamp, time] = open_.first;
  const auto [seq_step, stamp_step, time_step] = open_.step;
  const std::array<std::uint64_t, head::columns> entries{raw(open_.sensor),
                                                         records_,
                                                         open_.session,
                                                         open_.logical,
                                                         open_.flags,
                                                         open_wobbles_,
                                                         seq,
                                                         seq_step,
                                                         stamp,
                                                         stamp_step,
                                                         time - stamp,
                                                         time_step - stamp_step};
  const bool wobbles = (open_wobbles_ & 2) != 0;
  const std::size_t start = records_ - open_.count;
  const Streak closed{
      .stamps = {stamp, stamp_step, wobbles ? wobble_room(1, 0) - open_.count : nullptr}};
  cover(closed.stamp(0), closed.stamp(open_.count - 1));
  const std::size_t place = streaks_++;
  if (start == place && open_.count == 1) stepless_ = streaks_;
  open_.count = open_wobbles_ = 0;
#pragma GCC unroll 12
  for (std::size_t column = 0; column < head::columns; ++column)
    heads_[column][place] = entries[column];
}

void SheetWriter::put_wobbles(Bytes& out) {
  codec::Writer writer(out);
  for (std::size_t line = 0; line < streak_lines; ++line) {
    std::vector<std::int8_t>& wobble = wobbles_[line];
    if (!wobble.empty()) wobble.resize(records_);
    if (wobble.empty()) {
      writer.put(WobbleForm::none);
    } else if (line > 0 && wobble == wobbles_[line - 1]) {
      writer.put(WobbleForm::as_the_last);
    } else {
      writer.put(WobbleForm::own);
      out.insert(out.end(), wobble.begin(), wobble.end());
    }
  }
  for (std::vector<std::int8_t>& wobble : wobbles_) wobble.clear();
}

void SheetWriter::close_sheet() {
  close_streak();
  if (streaks_ == 0) {
    size_ = sheet_at_;
    return;
  }
  for (const head::Column step : {head::seq_step, head::stamp_step, head::lead_step}) {
    if (stepless_ < streaks_) std::fill_n(heads_[step].begin(), stepless_, heads_[step][stepless_]);
  }
  store(&bytes_[counts_at_], static_cast<std::uint32_t>(records_));
  store(&bytes_[counts_at_ + sizeof(std::uint32_t)], static_cast<std::uint32_t>(streaks_));
  scratch_.clear();
  for (const std::vector<std::uint64_t>& column : heads_)
    put_head_column(scratch_, std::span(column).first(streaks_));
  put_wobbles(scratch_);
  scratch_.resize(scratch_.size() + sheet_padding);
  put(scratch_);
  sheet_at_ = size_;
  records_ = streaks_ = stepless_ = 0;
  open_ = {};
}

SheetWriter::Written SheetWriter::finish() {
  close_sheet();
  written_.bytes = {bytes_.data(), size_};
  size_ = sheet_at_ = 0;
  return std::exchange(written_, {});
}

SheetWriter::Written SheetWriter::finish(Bytes& out, std::size_t room_after) {
  Written written = finish();
  const std::size_t start = out.size();
  out.reserve(start + written.bytes.size() + std::exchange(hole_bytes_, 0) + room_after);
  auto next = written.bytes.begin();
  for (const auto& [at, size] : holes_) {
    const auto hole = written.bytes.begin() + static_cast<std::ptrdiff_t>(at);
    out.insert(out.end(), std::exchange(next, hole), hole);
    out.resize(out.size() + size);
  }
  out.insert(out.end(), next, written.bytes.end());
  holes_.clear();
  written.bytes = ByteSpan(out).subspan(start);
  return written;
}

}  // namespace freezeframe
