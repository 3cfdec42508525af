#include "history/blocks/sensor_queue.h"

#include <algorithm>

namespace freezeframe::storage {

namespace {

// A record that has been overtaken by more than this many waits for a sort.
constexpr std::uint64_t overtaken_max = 32;

std::uint64_t ticks_of(Instant instant) { return instant.time_since_epoch().count(); }

}  // namespace

SensorQueue::Piece SensorQueue::Piece::part(std::uint64_t first, std::uint64_t last) const {
  return {{stamps[first], stamps.step},
          {leads[first], leads.step},
          {seqs[first], seqs.step},
          constants,
          last - first,
          values_size,
          before(first)};
}

void SensorQueue::add_listed(const Streak& streak, std::uint32_t layout) {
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
    add_values(streak.values + row * streak.values_size, (end - row) * streak.values_size);
    added_ = piece.before(piece.count += end - row);
    for (; row < end; ++row)
      listed_.push_back(
          {streak.stamp(row), streak.times[row] - streak.stamps[row], streak.seqs[row]});
    if (is_behind) move_last_into_place();
  }
}

void SensorQueue::move_last_into_place() {
  const Piece& piece = pieces_.back();
  const Times times = listed_.back();
  const std::uint64_t passed_max =
      std::min({piece.count - 1, added_.records - 1 - taken_.records, overtaken_max});
  std::uint64_t passed = 0;
  auto place = listed_.end() - 1;
  for (; passed < passed_max && place[-1].stamp > times.stamp; ++passed, --place)
    *place = place[-1];
  *place = times;
  if (passed > 0) {
    // They go by way of the room at the end.
    const std::size_t size = piece.values_size;
    const std::size_t used = added_.bytes - values_start_;
    if (used + size > values_.size()) make_room(used + size);
    std::uint8_t* const end = values_.data() + used;
    std::copy_backward(end - (passed + 1) * size, end, end + size);
    copy_values(end - (passed + 1) * size, end, size);
  }
  if (place == listed_.begin()) return;
  const Piece& before = passed + 1 < piece.count ? piece : pieces_[pieces_.size() - 2];
  sorted_ &= place[-1].rank(before.constants) <= times.rank(piece.constants);
}

void SensorQueue::make_room(std::size_t size) {
  constexpr std::size_t small = 1024;
  values_.resize(size * (size < small ? 4 : 2) + row_slack);
}

void SensorQueue::add(const Record& record, std::uint32_t layout) {
  add(Streak::of(record), layout);
}

void SensorQueue::sort() {
  if (sorted_) return;
  struct Single {
    Times times;
    Constants constants;
    std::uint64_t values_at = 0;
    std::uint64_t values_size = 0;
  };
  std::vector<Single> singles;
  for (const Piece& piece : pieces_) {
    for (std::uint64_t row = 0; row < piece.count; ++row) {
      if (piece.start.records + row < taken_.records) continue;
      singles.push_back({times_in(piece, row), piece.constants, (piece.before(row) - taken_).bytes,
                         piece.values_size});
    }
  }
  std::ranges::stable_sort(singles, {},
                           [](const Single& each) { return each.times.rank(each.constants); });
  const Bytes values(values_at(taken_), values_at(added_));
  drop_from({taken_});
  for (const auto& [times, constants, values_at, values_size] : singles) {
    const Streak streak{
        sensor_, constants.session, constants.logical,        constants.flags,
        1,       {times.seq},       {ticks_of(times.stamp)},  {ticks_of(times.stamp) + times.lead},
        nullptr, values_size,       values.data() + values_at};
    add(streak, constants.layout);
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

SensorQueue::Mark SensorQueue::mark_after(Instant instant) const {
  if (pieces_.empty()) return {};
  if (!listed_.empty()) {
    // It is mostly among the last few, and the others have left the cache.
    const Times* const end = listed_at(added_.records);
    const std::uint64_t waiting = added_.records - taken_.records;
    std::uint64_t few = 1;
    while (few < waiting && (end - few)->stamp > instant) few *= 2;
    const Times* const past = std::ranges::upper_bound(end - std::min(few, waiting), end - few / 2,
                                                       instant, {}, &Times::stamp);
    return mark_at(added_.records - (end - past));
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
  return piece->start.records + row < taken_.records ? mark_at(taken_.records)
                                                     : mark_in(piece, row);
}

void SensorQueue::take_to(const Mark& mark) {
  if (mark.before.records == taken_.records) return;
  taken_ = mark.before;
  // Moving the rest down must cost no more than what has been taken did.
  const std::uint64_t kept = taken_.records - 1;
  if (kept - pieces_.front().start.records < added_.records - kept) return;
  if (!listed_.empty())
    listed_.erase(listed_.begin(), listed_.begin() + (listed_at(kept) - listed_.data()));
  pieces_.erase(pieces_.begin(), pieces_.begin() + (piece_of(kept) - pieces_.data()));
  Piece& first = pieces_.front();
  first = first.part(kept - first.start.records, first.count);
  if (first.start.bytes > values_start_)
    std::copy(values_at(first.start), values_at(added_), values_.data());
  values_start_ = first.start.bytes;
}

void SensorQueue::drop_from(const Mark& mark) {
  if (!listed_.empty()) listed_.resize(listed_at(mark.before.records) - listed_.data());
  added_ = mark.before;
  while (!pieces_.empty() && pieces_.back().start.records >= added_.records) pieces_.pop_back();
  if (!pieces_.empty()) pieces_.back().count = added_.records - pieces_.back().start.records;
}

void SensorQueue::prefetch() const {
  __builtin_prefetch(pieces_.data());
  prefetch_bytes(listed_.data(), std::span(listed_).size_bytes());
  prefetch_bytes(values_at(taken_), (added_ - taken_).bytes);
}

Streak SensorQueue::streak_at(std::uint64_t first, std::uint64_t end,
                              std::span<const Layout> layouts) const {
  const Piece& whole = *piece_of(first);
  Piece piece =
      whole.part(first - whole.start.records,
                 std::min({end, whole.end(), first + streak_records_max}) - whole.start.records);
  if (!listed_.empty()) {
    const auto single = [&](std::uint64_t row) {
      const auto [stamp, lead, seq] = *listed_at(first + row);
      return Piece{{ticks_of(stamp)}, {lead},     {seq}, piece.constants, 1,
                   piece.values_size, piece.start};
    };
    const std::uint64_t count_max = std::exchange(piece, single(0)).count;
    for (bool goes_on = true; goes_on && piece.count < count_max;)
      goes_on = piece.extend(single(piece.count));
  }
  return {.sensor = sensor_,
          .session = piece.constants.session,
          .logical = piece.constants.logical,
          .flags = piece.constants.flags,
          .count = static_cast<std::uint32_t>(piece.count),
          .seqs = {piece.seqs.first, piece.seqs.step},
          .stamps = {piece.stamps.first, piece.stamps.step},
          .times = {piece.stamps.first + piece.leads.first, piece.stamps.step + piece.leads.step},
          .layout = &layouts[piece.constants.layout],
          .values_size = piece.values_size,
          .values = values_at(piece.start)};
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
  fill(run.logicals, [](const Piece& piece) { return Ramp{piece.constants.logical}; });
  fill(run.sessions, [](const Piece& piece) { return Ramp{piece.constants.session}; });
  fill(run.flags, [](const Piece& piece) { return Ramp{piece.constants.flags}; });
  if (listed_.empty()) {
    fill(run.stamps, [](const Piece& piece) { return piece.stamps; });
    fill(run.leads, [](const Piece& piece) { return piece.leads; });
    return fill(run.seqs, [](const Piece& piece) { return piece.seqs; });
  }
  const std::span listed(listed_at(first), run.count);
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
