#include "history/blocks/sensor_queue.h"

#include <algorithm>

#include "history/blocks/prefetch.h"

namespace freezeframe::storage {

namespace {

// A record that has been overtaken by more than this many waits for a sort.
constexpr std::uint64_t overtaken_max = 32;

std::uint64_t ticks_of(Instant instant) { return instant.time_since_epoch().count(); }

}  // namespace

// Takes in the next piece if that goes straight on. A single record lies on any line.
bool SensorQueue::Piece::extend(const Piece& next) {
  const auto goes_on = [&](Ramp& own, const Ramp& other) {
    if (count == 1) own.step = other.first - own.first;
    return own[count] == other.first && (next.count == 1 || other.step == own.step);
  };
  if (constants != next.constants || !goes_on(stamps, next.stamps) || !goes_on(leads, next.leads) ||
      !goes_on(seqs, next.seqs)) {
    return false;
  }
  count += next.count;
  return true;
}

void SensorQueue::count_last_piece() {
  if (!pieces_.empty()) pieces_.back().count = added_.records - pieces_.back().start.records;
}

// Only where stamps rise, so that whatever goes on from it is in order.
void SensorQueue::foresee_sequel() {
  sequel_.constants.layout = no_layout;
  if (pieces_.empty() || !listed_.empty()) return;
  const auto& [stamps, leads, seqs, constants, count, values_size, start] = pieces_.back();
  if (count == 1 || stamps.step == 0 || stamps.step > Line::step_max) return;
  sequel_ = {{stamps[count], stamps.step},
             {stamps[count] + leads[count], stamps.step + leads.step},
             {seqs[count], seqs.step},
             constants};
}

void SensorQueue::add(const Streak& streak, std::uint32_t layout, double growth) {
  count_last_piece();
  // A record that is out of order moves by way of the room after the last.
  make_room(added_.bytes + (streak.count + 1) * streak.values_size, growth);
  const auto& [stamp, stamp_step, stamp_wobble] = streak.stamps;
  const auto& [time, time_step, time_wobble] = streak.times;
  const auto& [seq, seq_step, seq_wobble] = streak.seqs;
  const Piece piece{{stamp, stamp_step},
                    {time - stamp, time_step - stamp_step},
                    {seq, seq_step},
                    {streak.session, streak.logical, streak.flags, layout},
                    streak.count,
                    streak.values_size,
                    added_};
  Piece* const last = pieces_.empty() ? nullptr : &pieces_.back();
  if (stamp_wobble != nullptr || time_wobble != nullptr || seq_wobble != nullptr ||
      !listed_.empty() || (last != nullptr && piece.rank(0) < last->rank(last->count - 1))) {
    add_listed(streak, layout);
  } else {
    copy_values(values_.get() + added_.bytes, streak.values, streak.count * streak.values_size);
    added_ = piece.before(piece.count);
    if (last == nullptr || !last->extend(piece)) pieces_.push_back(piece);
  }
  foresee_sequel();
}

void SensorQueue::add(const Record& record, std::uint32_t layout) {
  add(Streak::of(record), layout);
}

void SensorQueue::add_listed(const Streak& streak, std::uint32_t layout) {
  if (const std::size_t needed = added_.records + streak.count; needed > listed_.capacity()) {
    // As many as the values have room for.
    const std::size_t fit = streak.values_size == 0 ? 2 * needed : room_ / streak.values_size;
    listed_.reserve(std::clamp(fit, needed + needed / 4, 16 * needed));
  }
  if (listed_.empty()) {
    for (const Piece& piece : pieces_) {
      for (std::uint64_t row = 0; row < piece.count; ++row) listed_.push_back(piece.times(row));
    }
  }
  const Constants constants{streak.session, streak.logical, streak.flags, layout};
  if (pieces_.empty() || pieces_.back().constants != constants)
    pieces_.push_back({.constants = constants, .values_size = streak.values_size, .start = added_});
  Piece& piece = pieces_.back();
  // Its stamps rise, so once one is past all the others, so are the rest.
  for (std::uint32_t row = 0; row < streak.count;) {
    const bool is_behind = !listed_.empty() && streak.stamp(row) <= listed_.back().stamp;
    const std::uint32_t end = is_behind ? row + 1 : streak.count;
    copy_values(values_.get() + added_.bytes, streak.values + row * streak.values_size,
                (end - row) * streak.values_size);
    added_ = piece.before(piece.count += end - row);
    for (; row < end; ++row) {
      const std::uint64_t stamp = streak.stamps[row];
      listed_.emplace_back(Instant(Duration(stamp)), streak.times[row] - stamp, streak.seqs[row]);
    }
    if (is_behind) move_last_into_place();
  }
  // For the next batch.
  const std::size_t size = streak.count * streak.values_size;
  prefetch_bytes(values_.get() + added_.bytes, size + chunk_bytes);
  prefetch_bytes(listed_.data() + listed_.size(), streak.count * sizeof(Times) + chunk_bytes);
}

void SensorQueue::move_last_into_place() {
  const Piece& piece = pieces_.back();
  const Times times = listed_.back();
  const std::uint64_t passed_max = std::min(piece.count - 1, overtaken_max);
  std::uint64_t passed = 0;
  auto place = listed_.end() - 1;
  for (; passed < passed_max && place[-1].stamp > times.stamp; ++passed, --place)
    *place = place[-1];
  *place = times;
  if (passed > 0) {
    const std::size_t size = piece.values_size;
    std::uint8_t* const end = values_.get() + added_.bytes;
    std::copy_backward(end - (passed + 1) * size, end, end + size);
    copy_values(end - (passed + 1) * size, end, size);
  }
  if (place == listed_.begin()) return;
  const Piece& before = passed + 1 < piece.count ? piece : pieces_[pieces_.size() - 2];
  sorted_ &= place[-1].rank(before.constants) <= times.rank(piece.constants);
}

void SensorQueue::make_room(std::size_t size, double growth) {
  if (values_ && size <= room_) return;
  room_ = static_cast<std::size_t>(static_cast<double>(size) * growth);
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  auto larger = std::make_unique_for_overwrite<std::uint8_t[]>(room_ + chunk_bytes);
  std::ranges::copy(values(), larger.get());
  values_ = std::move(larger);
}

void SensorQueue::sort() {
  count_last_piece();
  if (sorted_) return;
  struct Single {
    Times times;
    Constants constants;
    std::uint64_t values_at = 0;
    std::uint64_t values_size = 0;
  };
  std::vector<Single> singles;
  singles.reserve(added_.records);
  for (const Piece& piece : pieces_) {
    for (std::uint64_t row = 0; row < piece.count; ++row) {
      singles.push_back(
          {times_in(piece, row), piece.constants, piece.before(row).bytes, piece.values_size});
    }
  }
  std::ranges::stable_sort(singles, {},
                           [](const Single& each) { return each.times.rank(each.constants); });
  const Bytes unsorted(values().begin(), values().end());
  pieces_.clear();
  listed_.clear();
  added_ = {};
  for (const auto& [times, constants, values_at, values_size] : singles) {
    if (pieces_.empty() || pieces_.back().constants != constants)
      pieces_.push_back({.constants = constants, .values_size = values_size, .start = added_});
    listed_.push_back(times);
    copy_values(values_.get() + added_.bytes, unsorted.data() + values_at, values_size);
    added_ = pieces_.back().before(++pieces_.back().count);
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
  if (row < piece->count) mark.next = times_in(*piece, row).stamp;
  if (row > 0) {
    mark.last = times_in(*piece, row - 1).stamp;
  } else if (piece != pieces_.data()) {
    mark.last = times_in(piece[-1], piece[-1].count - 1).stamp;
  }
  return mark;
}

SensorQueue::Mark SensorQueue::mark_at(std::uint64_t record) const {
  if (pieces_.empty()) return {};
  const Piece* piece = piece_of(record);
  return mark_in(piece, record - piece->start.records);
}

SensorQueue::Mark SensorQueue::mark_after(Instant instant, std::uint64_t least,
                                          std::uint64_t greatest) const {
  if (pieces_.empty()) return {};
  if (!listed_.empty()) {
    const Times* const all = listed_.data();
    const auto ticks = [&](std::uint64_t record) {
      return static_cast<double>((all[record].stamp - all[least].stamp).count());
    };
    // The list has left the cache, and most sensors are steady. So it first looks where a line
    // would put the mark.
    constexpr std::uint64_t near = 2;
    if (greatest > least + 4 * near && all[least].stamp <= instant &&
        instant < all[greatest - 1].stamp) {
      const double share =
          static_cast<double>((instant - all[least].stamp).count()) / ticks(greatest - 1);
      const std::uint64_t guess = std::clamp(
          least + static_cast<std::uint64_t>(share * static_cast<double>(greatest - least)),
          least + near, greatest - near - 1);
      (all[guess - near].stamp <= instant ? least : greatest) = guess - near;
      if (guess + near < greatest)
        (all[guess + near].stamp <= instant ? least : greatest) = guess + near;
    }
    return mark_at(
        std::ranges::upper_bound(all + least, all + greatest, instant, {}, &Times::stamp) - all);
  }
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
  return mark_in(piece, row);
}

void SensorQueue::drop_from(const Mark& mark) {
  added_ = mark.before;
  if (!listed_.empty()) listed_.resize(added_.records);
  while (!pieces_.empty() && pieces_.back().start.records >= added_.records) pieces_.pop_back();
  count_last_piece();
  foresee_sequel();
}

void SensorQueue::prefetch(std::uint64_t first, std::uint64_t end) const {
  if (first >= end) return;
  const Piece& piece = *piece_of(first);
  prefetch_bytes(values_.get() + piece.before(first - piece.start.records).bytes,
                 (end - first) * piece.values_size);
  if (!listed_.empty()) prefetch_bytes(&listed_[first], (end - first) * sizeof(Times));
}

Record SensorQueue::record_at(std::uint64_t record, std::span<const Layout> layouts) const {
  const Piece& piece = *piece_of(record);
  const std::uint64_t row = record - piece.start.records;
  const auto [stamp, lead, seq] = times_in(piece, row);
  return {{sensor_, piece.constants.session, seq},
          {stamp, piece.constants.logical},
          SensorTime{Duration(ticks_of(stamp) + lead)},
          piece.constants.flags,
          &layouts[piece.constants.layout],
          values().subspan(piece.before(row).bytes, piece.values_size)};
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
  run.carried = false;
  const std::uint64_t skipped = first - head->start.records;
  run.rows = values_.get() + head->before(skipped).bytes;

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
  fill(run.logicals, [](const Piece& piece) { return Ramp{piece.constants.logical}; });
  fill(run.sessions, [](const Piece& piece) { return Ramp{piece.constants.session}; });
  fill(run.flags, [](const Piece& piece) { return Ramp{piece.constants.flags}; });
  if (listed_.empty()) {
    fill(run.stamps, [](const Piece& piece) { return piece.stamps; });
    fill(run.leads, [](const Piece& piece) { return piece.leads; });
    return fill(run.seqs, [](const Piece& piece) { return piece.seqs; });
  }
  const std::span listed = std::span(listed_).subspan(first, run.count);
  const auto list = [&](Column& column, auto entry_of) {
    column.first = entry_of(listed[0]);
    column.step = entry_of(listed[run.count > 1 ? 1 : 0]) - column.first;
    column.entries.clear();
    const auto bends = [&, step = column.step](const Times& one, const Times& next) {
      return entry_of(next) - entry_of(one) != step;
    };
    if (std::ranges::adjacent_find(listed, bends) == listed.end()) return;
    column.entries.resize(run.count);
    std::ranges::transform(listed, column.entries.begin(), entry_of);
  };
  list(run.stamps, [](const Times& times) { return ticks_of(times.stamp); });
  list(run.leads, [](const Times& times) { return times.lead; });
  list(run.seqs, [](const Times& times) { return times.seq; });
}

}  // namespace freezeframe::storage
