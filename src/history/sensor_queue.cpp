#include "history/sensor_queue.h"

#include <algorithm>

namespace freezeframe::storage {

SensorQueue::Piece SensorQueue::Piece::part(std::uint64_t first, std::uint64_t last) const {
  return {{stamps[first], stamps.step},
          {leads[first], leads.step},
          {seqs[first], seqs.step},
          constants,
          last - first,
          values_size,
          before(first)};
}

void SensorQueue::add_wobbly(const Streak& streak, std::uint32_t layout) {
  add_values(streak.values, streak.count * streak.values_size);
  const Constants constants{streak.session, streak.logical, streak.flags, layout};
  for (std::uint32_t row = 0; row < streak.count; ++row) {
    const std::uint64_t stamp = streak.stamps[row];
    add_piece({{stamp},
               {streak.times[row] - stamp},
               {streak.seqs[row]},
               constants,
               1,
               streak.values_size});
  }
}

void SensorQueue::make_room(std::size_t size) {
  constexpr std::size_t small = 1024;
  values_.resize(size * (size < small ? 4 : 2) + row_slack);
}

void SensorQueue::add(const Record& record, std::uint32_t layout) {
  add_values(record.values.data(), record.values.size());
  const std::uint64_t stamp = record.stamp.instant.time_since_epoch().count();
  add_piece({{stamp},
             {record.time.time_since_epoch().count() - stamp},
             {record.key.seq},
             {record.key.session, record.stamp.logical, record.flags, layout},
             1,
             record.values.size()});
}

void SensorQueue::sort() {
  if (sorted_) return;
  std::vector<Piece> singles;
  for (const Piece& piece : pieces_) {
    for (std::uint64_t row = 0; row < piece.count; ++row) {
      if (piece.start.records + row >= taken_.records) singles.push_back(piece.part(row, row + 1));
    }
  }
  std::ranges::stable_sort(singles, {}, [](const Piece& single) { return single.rank(0); });
  const Bytes values(values_at(taken_), values_at(added_));
  drop_from({taken_});
  for (const Piece& single : singles) {
    add_values(values.data() + (single.start - taken_).bytes, single.values_size);
    add_piece(single);
  }
  sorted_ = true;
}

// The last piece, if the record is the next to be added.
const SensorQueue::Piece* SensorQueue::piece_of(std::uint64_t record) const {
  return std::partition_point(pieces_.data(), &pieces_.back(),
                              [&](const Piece& piece) { return piece.end() <= record; });
}

// The row may be the piece's count only if it is the last.
inline SensorQueue::Mark SensorQueue::mark_in(const Piece* piece, std::uint64_t row) const {
  Mark mark{piece->before(row)};
  if (row < piece->count) mark.next = piece->stamp(row);
  if (row > 0) {
    mark.last = piece->stamp(row - 1);
  } else if (piece != pieces_.data()) {
    mark.last = piece[-1].stamp(piece[-1].count - 1);
  }
  return mark;
}

SensorQueue::Mark SensorQueue::mark_at(std::uint64_t record) const {
  if (pieces_.empty()) return {};
  const Piece* piece = piece_of(record);
  return mark_in(piece, record - piece->start.records);
}

SensorQueue::Mark SensorQueue::mark_after(Instant instant) const {
  if (pieces_.empty()) return {};
  const auto is_passed = [&](const Piece& piece) {
    return piece.stamp(piece.count - 1) <= instant;
  };
  const Piece* piece = std::partition_point(pieces_.data(), &pieces_.back(), is_passed);
  std::uint64_t row = 0;
  if (is_passed(*piece)) {
    row = piece->count;
  } else if (piece->stamp(0) <= instant) {
    row = (instant - piece->stamp(0)).count() / piece->stamps.step + 1;
  }
  return piece->start.records + row < taken_.records ? mark_at(taken_.records)
                                                     : mark_in(piece, row);
}

void SensorQueue::take_to(const Mark& mark) {
  if (mark.before.records == taken_.records) return;
  taken_ = mark.before;
  // Moving the rest down must cost no more than what has been taken did.
  const std::uint64_t kept = taken_.records - 1;
  if (kept - pieces_.front().start.records < added_.records - kept) return;
  pieces_.erase(pieces_.begin(), pieces_.begin() + (piece_of(kept) - pieces_.data()));
  Piece& first = pieces_.front();
  first = first.part(kept - first.start.records, first.count);
  if (first.start.bytes > values_start_)
    std::copy(values_at(first.start), values_at(added_), values_.data());
  values_start_ = first.start.bytes;
}

void SensorQueue::drop_from(const Mark& mark) {
  added_ = mark.before;
  while (!pieces_.empty() && pieces_.back().start.records >= added_.records) pieces_.pop_back();
  if (!pieces_.empty()) pieces_.back().count = added_.records - pieces_.back().start.records;
}

void SensorQueue::prefetch() const {
  __builtin_prefetch(pieces_.data());
  prefetch_bytes(values_at(taken_), (added_ - taken_).bytes);
}

Streak SensorQueue::streak_at(std::uint64_t first, std::uint64_t end,
                              std::span<const Layout> layouts) const {
  const Piece& piece = *piece_of(first);
  const std::uint64_t row = first - piece.start.records;
  const std::uint64_t count = std::min({end, piece.end(), first + streak_records_max}) - first;
  return {.sensor = sensor_,
          .session = piece.constants.session,
          .logical = piece.constants.logical,
          .flags = piece.constants.flags,
          .count = static_cast<std::uint32_t>(count),
          .seqs = {piece.seqs[row], piece.seqs.step},
          .stamps = {piece.stamps[row], piece.stamps.step},
          .times = {piece.stamps[row] + piece.leads[row], piece.stamps.step + piece.leads.step},
          .layout = &layouts[piece.constants.layout],
          .values_size = piece.values_size,
          .values = values_at(piece.before(row))};
}

void SensorQueue::get_run(std::uint64_t first, std::uint64_t end, std::span<const Layout> layouts,
                          RunColumns& run) const {
  const Piece* const head = piece_of(first);
  const Piece* tail = head;
  end = std::min(end, first + run_records_max);
  while (tail->end() < end && tail[1].constants.layout == head->constants.layout) ++tail;
  end = std::min(end, tail->end());
  run.sensor = sensor_;
  run.layout = &layouts[head->constants.layout];
  run.count = end - first;
  run.carried = first < taken_.records;
  const std::uint64_t skipped = first - head->start.records;
  run.rows = values_at(head->before(skipped));

  const auto fill = [&](Column& column, auto ramp_of) {
    const Ramp ramp = ramp_of(*head);
    column.first = ramp[skipped];
    column.step = ramp.step;
    column.entries.clear();
    const auto is_on_line = [&](const Piece& piece) {
      const Ramp own = ramp_of(piece);
      return own.first == column[piece.start.records - first] &&
             (own.step == ramp.step || piece.count == 1);
    };
    if (std::all_of(head + 1, tail + 1, is_on_line)) return;
    column.entries.resize(run.count);
    std::uint64_t* to = column.entries.data();
    for (const Piece* piece = head; piece <= tail; ++piece) {
      const Ramp own = ramp_of(*piece);
      const std::uint64_t last = std::min(piece->count, end - piece->start.records);
      for (std::uint64_t row = piece == head ? skipped : 0; row < last; ++row) *to++ = own[row];
    }
  };
  fill(run.stamps, [](const Piece& piece) { return piece.stamps; });
  fill(run.leads, [](const Piece& piece) { return piece.leads; });
  fill(run.logicals, [](const Piece& piece) { return Ramp{piece.constants.logical}; });
  fill(run.sessions, [](const Piece& piece) { return Ramp{piece.constants.session}; });
  fill(run.seqs, [](const Piece& piece) { return piece.seqs; });
  fill(run.flags, [](const Piece& piece) { return Ramp{piece.constants.flags}; });
}

}  // namespace freezeframe::storage
