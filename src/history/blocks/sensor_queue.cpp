#include "history/blocks/sensor_queue.h"

#include <algorithm>
#include <numeric>
#include <queue>

namespace freezeframe::storage {

namespace {

// Past a few pieces, they must have so many records each, or the times are listed.
constexpr std::size_t few_pieces = 8;
constexpr std::size_t records_per_piece_min = 4;

constexpr std::size_t stretches_min = 16;

std::uint64_t ticks_of(Instant instant) { return instant.time_since_epoch().count(); }

// Sorts by stamp, and those with one stamp as `is_before` says. Stamps are mostly spread evenly, so
// dealing the items into as many buckets leaves little to compare.
template <class Item, class IsBefore>
std::vector<Item> sorted_by_stamp(const std::vector<Item>& items, IsBefore is_before) {
  constexpr std::size_t inserted_max = 16;
  Instant least = Instant::max();
  Instant greatest = Instant::min();
  for (const Item& item : items) {
    least = std::min(least, item.stamp);
    greatest = std::max(greatest, item.stamp);
  }
  const auto distance = [from = ticks_of(least)](Instant stamp) {
    return static_cast<std::int64_t>((ticks_of(stamp) - from) / 2);
  };
  const double scale =
      static_cast<double>(items.size()) / (static_cast<double>(distance(greatest)) + 1);
  const auto bucket_of = [&](const Item& item) {
    return static_cast<std::uint32_t>(static_cast<double>(distance(item.stamp)) * scale);
  };
  std::vector<std::uint32_t> ends(items.size() + 1);
  std::uint32_t fullest = 0;
  for (const Item& item : items) fullest = std::max(fullest, ++ends[bucket_of(item)]);
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  std::vector<Item> sorted(items.size());
  for (const Item& item : items) sorted[ends[bucket_of(item)]++] = item;
  const auto by_stamp = [&](const Item& one, const Item& other) {
    return one.stamp != other.stamp ? one.stamp < other.stamp : is_before(one, other);
  };
  for (std::uint32_t first = 0, i = 0; fullest > inserted_max && i < ends.size(); ++i) {
    if (ends[i] - first > inserted_max)
      std::sort(sorted.begin() + first, sorted.begin() + ends[i], by_stamp);
    first = ends[i];
  }
  for (std::size_t i = 1; i < sorted.size(); ++i) {
    for (std::size_t at = i; at > 0 && by_stamp(sorted[at], sorted[at - 1]); --at)
      std::swap(sorted[at], sorted[at - 1]);
  }
  return sorted;
}

}  // namespace

SensorQueue::Piece SensorQueue::Piece::part(std::uint64_t first, std::uint64_t end) const {
  const auto from = [=](const Ramp& ramp) { return Ramp{ramp[first], ramp.step}; };
  return {from(stamps), from(leads), from(seqs),   constants,
          end - first,  values_size, before(first)};
}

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

void SensorQueue::foresee_sequel() {
  sequel_.flags_and_layout = Course::pair(0, Course::no_sequel);
  is_listed_ &= !pieces_.empty();
  if (pieces_.empty()) return;
  const auto& [stamps, leads, seqs, constants, count, values_size, start] = pieces_.back();
  last_constants_ = constants;
  if (is_listed_) {
    sequel_.stamp = ticks_of(listed_.back().stamp);
    return;
  }
  // Only where stamps rise, so that whatever goes on from it is in order.
  if (count == 1 || stamps.step == 0 || stamps.step > Line::step_max) return;
  sequel_ = {
      stamps[count], leads[count], seqs[count], Course::pair(constants.session, constants.logical),
      stamps.step,   leads.step,   seqs.step,   Course::pair(constants.flags, constants.layout)};
}

bool SensorQueue::suits_pieces(const Streak& streak) const {
  return !is_listed_ && streak.stamps.wobble == nullptr && streak.times.wobble == nullptr &&
         streak.seqs.wobble == nullptr &&
         pieces_.size() <= few_pieces + added_.records / records_per_piece_min;
}

void SensorQueue::add(const Streak& streak, std::uint32_t layout, double growth) {
  if (extend_list(streak, layout)) return;
  count_last_piece();
  const Line& stamps = streak.stamps;
  const Piece piece{{stamps.first, stamps.step},
                    {streak.times.first - stamps.first, streak.times.step - stamps.step},
                    {streak.seqs.first, streak.seqs.step},
                    {streak.session, streak.logical, streak.flags, layout},
                    streak.count,
                    streak.values_size,
                    added_};
  suits_pieces(streak) ? add_piece(piece) : add_listed(streak, piece, growth);
  added_ = piece.before(piece.count);
  if (!values_.has_room()) {
    values_.reserve(
        std::max(stretches_min,
                 static_cast<std::size_t>(static_cast<double>(values_.stretches()) * growth)));
  }
  const std::uint8_t* const past = streak.values + streak.count * streak.values_size;
  if (!values_.lengthen(past, added_.bytes)) values_.append(past, added_.bytes);
  foresee_sequel();
}

void SensorQueue::add_piece(const Piece& piece) {
  if (!pieces_.empty()) {
    Piece& last = pieces_.back();
    const bool follows = piece.rank(0) >= last.rank(last.count - 1);
    if (follows && last.extend(piece)) return;
    sorted_ &= follows;
  }
  pieces_.push_back(piece);
}

void SensorQueue::add_listed(const Streak& streak, const Piece& piece, double growth) {
  if (const std::size_t needed = added_.records + streak.count; needed > listed_.capacity())
    listed_.reserve(static_cast<std::size_t>(static_cast<double>(needed) * growth));
  if (!std::exchange(is_listed_, true)) {
    for (const Piece& each : pieces_) {
      for (std::uint64_t row = 0; row < each.count; ++row) listed_.push_back(each.times(row));
    }
  }
  list_times(streak);
  if (pieces_.empty()) return pieces_.push_back(piece);
  Piece& last = pieces_.back();
  sorted_ &= listed_[added_.records - 1].rank(last.constants) <=
             listed_[added_.records].rank(piece.constants);
  if (last.constants != piece.constants) return pieces_.push_back(piece);
  last.count += piece.count;
}

std::uint8_t* SensorQueue::move_values_to(std::uint8_t* to) {
  values_.copy(0, added_.bytes, to);
  values_.shorten_to(0);
  values_.append(to + added_.bytes, added_.bytes);
  return to + added_.bytes;
}

void SensorQueue::sort() {
  count_last_piece();
  if (std::exchange(sorted_, true)) return;
  is_listed_ ? sort_listed() : sort_pieces();
  foresee_sequel();
}

// Each piece is in order, so they are merged. Those that a straggler had parted are joined again.
void SensorQueue::sort_pieces() {
  const std::vector<Piece> pieces = std::exchange(pieces_, {});
  const ValueRope values = std::exchange(values_, {});
  values_.reserve(values.stretches() + pieces.size());
  struct Rest {
    Instant stamp;
    std::uint32_t piece = 0;
    std::uint32_t row = 0;
  };
  const auto rest_at = [&](std::uint32_t piece, std::uint32_t row) {
    return Rest{pieces[piece].stamp(row), piece, row};
  };
  const auto is_after = [&](const Rest& one, const Rest& other) {
    if (one.stamp != other.stamp) return one.stamp > other.stamp;
    return std::pair(pieces[one.piece].rank(one.row), one.piece) >
           std::pair(pieces[other.piece].rank(other.row), other.piece);
  };
  std::vector<Rest> all(pieces.size());
  for (std::uint32_t piece = 0; piece < pieces.size(); ++piece) all[piece] = rest_at(piece, 0);
  std::priority_queue rests(is_after, std::move(all));
  for (Amount done; !rests.empty();) {
    const Rest rest = rests.top();
    rests.pop();
    const Piece& from = pieces[rest.piece];
    std::uint32_t end = from.count;
    if (!rests.empty() && is_after(rest_at(rest.piece, end - 1), rests.top())) {
      for (end = rest.row + 1; !is_after(rest_at(rest.piece, end), rests.top());) ++end;
      rests.push(rest_at(rest.piece, end));
    }
    Piece part = from.part(rest.row, end);
    values_.append(values, part.start.bytes, from.before(end).bytes);
    part.start = done;
    add_piece(part);
    done = part.before(part.count);
  }
}

void SensorQueue::sort_listed() {
  struct Single {
    Instant stamp;
    std::uint32_t record = 0;
    std::uint32_t piece = 0;
  };
  const std::vector<Piece> pieces = std::exchange(pieces_, {});
  const std::vector<Times> listed = listed_;
  std::vector<Single> singles(listed.size());
  std::vector<const std::uint8_t*> pasts(listed.size());  // Of each record's values.
  ValueRope::Cursor values(values_);
  for (std::uint32_t record = 0, piece = 0; record < listed.size(); ++record) {
    if (record == pieces[piece].end()) ++piece;
    singles[record] = {listed[record].stamp, record, piece};
    const Piece& from = pieces[piece];
    if (from.values_size > 0)
      pasts[record] = values.past(from.before(record - from.start.records + 1).bytes);
  }
  const auto rank = [&](const Single& each) {
    return std::pair(listed[each.record].rank(pieces[each.piece].constants), each.record);
  };
  singles = sorted_by_stamp(
      singles, [&](const Single& one, const Single& other) { return rank(one) < rank(other); });
  values_.shorten_to(0);
  values_.reserve(singles.size());
  Amount done;
  const Piece* last = nullptr;
  for (const Single& single : singles) {
    const Piece& from = pieces[single.piece];
    if (std::exchange(last, &from) != &from &&
        (pieces_.empty() || pieces_.back().constants != from.constants)) {
      pieces_.push_back(
          {.constants = from.constants, .values_size = from.values_size, .start = done});
    }
    ++pieces_.back().count;
    listed_[done.records] = listed[single.record];
    done = done + Amount{1, from.values_size};
    if (from.values_size > 0) values_.append(pasts[single.record], done.bytes);
  }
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
  if (is_listed_) {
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
  values_.shorten_to(added_.bytes);
  if (is_listed_) listed_.resize(added_.records);
  while (!pieces_.empty() && pieces_.back().start.records >= added_.records) pieces_.pop_back();
  count_last_piece();
  foresee_sequel();
}

std::uint64_t SensorQueue::bytes_before(std::uint64_t record) const {
  const Piece& piece = *piece_of(record);
  return piece.before(record - piece.start.records).bytes;
}

ValueRope::Lookahead SensorQueue::look_ahead(std::uint64_t first, std::uint64_t end) const {
  if (first >= end) return {};
  if (is_listed_) prefetch_bytes(&listed_[first], (end - first) * sizeof(Times));
  return values_.look_ahead(bytes_before(first), bytes_before(end));
}

void SensorQueue::prefetch_lists() const {
  values_.prefetch_stretches();
  prefetch_bytes(pieces_.data(), std::span(pieces_).size_bytes());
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
          values_.bytes(piece.before(row).bytes, piece.values_size)};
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
  const std::uint64_t first_byte = head->before(skipped).bytes;
  const std::size_t size = run.count * head->values_size;
  if (run.values.size() < size + ValueRope::slack) run.values.resize(size + ValueRope::slack);
  values_.copy(first_byte, first_byte + size, run.values.data());
  run.rows = run.values.data();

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
  if (!is_listed_) {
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
