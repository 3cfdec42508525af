#include "history/blocks/sensor_queue.h"

#include <algorithm>
#include <numeric>

namespace freezeframe::storage {

namespace {

// Past this many pieces, they must have as many records each, or the times are listed.
constexpr std::size_t few_pieces = 8;

std::uint64_t ticks_of(Instant instant) { return instant.time_since_epoch().count(); }

// Sorts by stamp, and those with one stamp as `is_before` says. Stamps are mostly spread evenly, so
// dealing the items into as many buckets leaves little to compare.
template <class Item, class IsBefore>
std::vector<Item> sorted_by_stamp(const std::vector<Item>& items, IsBefore is_before) {
  const auto [least, greatest] = std::ranges::minmax(items, {}, &Item::stamp);
  const auto distance = [from = ticks_of(least.stamp)](const Item& item) {
    return static_cast<double>(ticks_of(item.stamp) - from);
  };
  const double scale = static_cast<double>(items.size()) / (distance(greatest) + 1);
  const auto bucket_of = [&](const Item& item) {
    return static_cast<std::uint32_t>(distance(item) * scale);
  };
  std::vector<std::uint32_t> ends(items.size() + 1);
  for (const Item& item : items) ++ends[bucket_of(item)];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  std::vector<Item> sorted(items.size());
  for (const Item& item : items) sorted[ends[bucket_of(item)]++] = item;
  const auto by_stamp = [&](const Item& one, const Item& other) {
    return one.stamp != other.stamp ? one.stamp < other.stamp : is_before(one, other);
  };
  for (std::uint32_t first = 0; const std::uint32_t end : ends) {
    if (end - first > 1) std::sort(sorted.begin() + first, sorted.begin() + end, by_stamp);
    first = end;
  }
  return sorted;
}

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

void SensorQueue::foresee_sequel() {
  sequel_.constants.layout = no_layout;
  if (pieces_.empty()) return;
  const auto& [stamps, leads, seqs, constants, count, values_size, start] = pieces_.back();
  if (!listed_.empty()) {
    sequel_ = {.stamps = {ticks_of(listed_.back().stamp)}, .constants = constants};
    return;
  }
  // Only where stamps rise, so that whatever goes on from it is in order.
  if (count == 1 || stamps.step == 0 || stamps.step > Line::step_max) return;
  sequel_ = {{stamps[count], stamps.step},
             {stamps[count] + leads[count], stamps.step + leads.step},
             {seqs[count], seqs.step},
             constants};
}

bool SensorQueue::suits_pieces(const Streak& streak, const Piece& piece) const {
  if (!listed_.empty() || streak.stamps.wobble != nullptr || streak.times.wobble != nullptr ||
      streak.seqs.wobble != nullptr) {
    return false;
  }
  if (pieces_.empty()) return true;
  const Piece& last = pieces_.back();
  return piece.rank(0) >= last.rank(last.count - 1) &&
         pieces_.size() <= std::max<std::size_t>(few_pieces, added_.records / few_pieces);
}

void SensorQueue::add(const Streak& streak, std::uint32_t layout, double growth) {
  count_last_piece();
  const std::size_t size = streak.count * streak.values_size;
  make_room(added_.bytes + size, growth);
  copy_values(values_.get() + added_.bytes, streak.values, size);
  const Line& stamps = streak.stamps;
  const Piece piece{{stamps.first, stamps.step},
                    {streak.times.first - stamps.first, streak.times.step - stamps.step},
                    {streak.seqs.first, streak.seqs.step},
                    {streak.session, streak.logical, streak.flags, layout},
                    streak.count,
                    streak.values_size,
                    added_};
  if (!suits_pieces(streak, piece)) {
    add_listed(streak, piece);
  } else if (pieces_.empty() || !pieces_.back().extend(piece)) {
    pieces_.push_back(piece);
  }
  added_ = piece.before(piece.count);
  foresee_sequel();
}

void SensorQueue::add(const Record& record, std::uint32_t layout) {
  add(Streak::of(record), layout);
}

void SensorQueue::add_listed(const Streak& streak, const Piece& piece) {
  if (const std::size_t needed = added_.records + streak.count; needed > listed_.capacity()) {
    // As many as the values have room for.
    const std::size_t fit = streak.values_size == 0 ? 2 * needed : room_ / streak.values_size;
    listed_.reserve(std::clamp(fit, needed + needed / 4, 16 * needed));
  }
  if (listed_.empty()) {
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
  if (std::exchange(sorted_, true)) return;
  struct Single {
    Instant stamp;
    std::uint32_t record = 0;
    std::uint32_t piece = 0;
  };
  const std::vector<Piece> pieces = std::exchange(pieces_, {});
  const std::vector<Times> listed = listed_;
  const Bytes unsorted(values().begin(), values().end());
  std::vector<Single> singles(listed.size());
  for (std::uint32_t record = 0, piece = 0; record < listed.size(); ++record) {
    if (record == pieces[piece].end()) ++piece;
    singles[record] = {listed[record].stamp, record, piece};
  }
  const auto rank = [&](const Single& each) {
    return std::pair(listed[each.record].rank(pieces[each.piece].constants), each.record);
  };
  singles = sorted_by_stamp(
      singles, [&](const Single& one, const Single& other) { return rank(one) < rank(other); });
  Amount done;
  for (const Single& single : singles) {
    const Piece& from = pieces[single.piece];
    if (pieces_.empty() || pieces_.back().constants != from.constants)
      pieces_.push_back(
          {.constants = from.constants, .values_size = from.values_size, .start = done});
    ++pieces_.back().count;
    listed_[done.records] = listed[single.record];
    copy_values(values_.get() + done.bytes,
                unsorted.data() + from.before(single.record - from.start.records).bytes,
                from.values_size);
    done = done + Amount{1, from.values_size};
  }
  foresee_sequel();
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
