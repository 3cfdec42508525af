#include "wire/sheet.h"

#include "base/vectorised.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

constexpr std::size_t line_words = 8;  // In a line of the cache.

bool rises(const Line& line) {
  return line.step >= (line.wobble != nullptr ? Line::wobbly_step_min : 1) &&
         line.step <= Line::step_max;
}

VECTORISED void widen_heads(std::span<const NarrowColumn, head::columns> columns, std::size_t size,
                            std::size_t first, std::size_t count, Sheet::Heads& heads) {
  // The columns are too short for the processor to foresee, and have often left the cache.
  for (const NarrowColumn& column : columns) {
    const std::size_t end = std::min(size, first + 3 * Sheet::heads_at_once) * column.width;
    for (std::size_t at = first == 0 ? 0 : (first + 2 * Sheet::heads_at_once) * column.width;
         at < end; at += 8 * line_words)
      __builtin_prefetch(column.distances + at);
  }
  for (std::size_t number = 0; number < head::columns; ++number) {
    const NarrowColumn column = columns[number];
    // One that takes no bytes has the same entries each time.
    for (std::size_t i = 0; column.width == 0 && first == 0 && i < count; i += line_words)
      std::fill_n(&heads[number][i], line_words, column.base);
    with_width(column.width, [&]<class Packed>(Packed) {
      std::uint64_t* __restrict to = heads[number].data();
      const std::uint8_t* __restrict from = column.distances + first * sizeof(Packed);
      const auto set = [&](std::size_t end) {
        for (std::size_t i = 0; i < end; ++i)
          to[i] = column.base + load<Packed>(from + i * sizeof(Packed));
      };
      count == Sheet::heads_at_once ? set(Sheet::heads_at_once) : set(count);
    });
  }
}

}  // namespace

std::size_t Sheet::widen(std::size_t first, Heads& heads) const {
  const std::size_t count = std::min(heads_at_once, streaks_ - first);
  widen_heads(columns_, streaks_, first, count, heads);
  return count;
}

bool Sheet::get(codec::Reader& in) {
  const std::size_t left = in.left();
  if (!get_layout(in, layout_)) return false;
  values_size_ = size_of(layout_);
  records_ = in.next<std::uint32_t>();
  streaks_ = in.next<std::uint32_t>();
  if (streaks_ == 0 || streaks_ > records_) return false;
  values_ = in.take(records_ * values_size_).data();
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    if (!columns_[column].get(in, streaks_, column < head::seq ? 4 : 8)) return false;
  }
  if (!get_wobbles(in)) return false;
  in.take(sheet_padding);
  // A byte for each record at least, so that a few bytes cannot claim to be a huge table.
  return in.ok() && records_ <= left - in.left();
}

bool Sheet::get_wobbles(codec::Reader& in) {
  const std::int8_t* last = nullptr;
  for (const std::int8_t*& wobble : wobbles_) {
    const auto form = in.next<WobbleForm>();
    if (form > WobbleForm::as_the_last) return false;
    if (form == WobbleForm::none) last = nullptr;
    if (form == WobbleForm::own)
      last = reinterpret_cast<const std::int8_t*>(in.take(records_).data());
    wobble = last;
  }
  return true;
}

bool Sheet::check_streaks() {
  Instant least = Instant::max();
  Instant greatest = Instant::min();
  std::uint64_t start = 0;
  SensorId previous{};
  Heads heads;  // NOLINT(*-member-init)
  for (std::size_t number = 0; number < streaks_; ++number) {
    const std::size_t i = number % heads_at_once;
    if (i == 0) widen(number, heads);
    const std::uint64_t end = heads[head::end][i];
    if (end > records_ || end - start - 1 >= streak_records_max) return false;
    const Streak streak = streak_from(start, [&](head::Column column) { return heads[column][i]; });
    const std::size_t last = streak.count - 1;
    if (streak.sensor < previous) return false;
    if (last > 0 &&
        (!rises(streak.seqs) || !rises(streak.stamps) || streak.stamp(last) < streak.stamp(0) ||
         !may_share_a_streak(streak.seqs[0], streak.seqs[last]))) {
      return false;
    }
    least = std::min(least, streak.stamp(0));
    greatest = std::max(greatest, streak.stamp(last));
    start = end;
    previous = streak.sensor;
  }
  least_ = least;
  greatest_ = greatest;
  return start == records_;
}

std::size_t Sheet::lower_bound(SensorId sensor, std::size_t first) const {
  // Callers often seek one sensor after the next, so the steps start short.
  std::size_t step = 1;
  for (; first + step <= streaks_ && this->sensor(first + step - 1) < sensor; step *= 2)
    first += step;
  while ((step /= 2) > 0) {
    if (first + step <= streaks_ && this->sensor(first + step - 1) < sensor) first += step;
  }
  return first;
}

}  // namespace freezeframe
