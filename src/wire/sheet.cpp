#include "wire/sheet.h"

#include "base/vectorised.h"
#include "wire/records_encoding.h"
#include "wire/streak_ends.h"

namespace freezeframe {
namespace {

constexpr std::size_t line_words = 8;  // In a line of the cache.

constexpr std::size_t usual_head_size = 16;
constexpr std::size_t heads_ahead = 512;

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
  // Each column's width tells where the next begins, so in a cold batch their misses would queue.
  const ByteSpan heads = codec::Reader(in).take(
      std::min(in.left(), usual_head_size * std::min(streaks_, heads_ahead)));
  for (std::size_t at = 0; at < heads.size(); at += 8 * line_words) __builtin_prefetch(&heads[at]);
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
  StreakEnds ends(*this);
  while (ends.next_checked()) {
  }
  trust_streaks(ends.least(), ends.greatest());
  return ends.has_passed_all();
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
