#include "history/reading/radix_order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "base/vectorised.h"

namespace freezeframe::storage {
namespace {

// With more, the places that a pass writes to would leave the first-level cache.
constexpr unsigned digit_bits_max = 11;

// So many are sorted within the second-level cache. More are first dealt into such parts.
constexpr unsigned part_bits = 13;

// Stretches are merged a tile at a time, which is a span of the numbers. Each tile visits every
// stretch, so it should take several rows from each, and yet stay in the cache.
constexpr std::size_t stretch_rows_min = 16;
constexpr std::size_t tile_rows_per_stretch = 8;
constexpr std::size_t tile_rows_min = 2 << 10;
constexpr std::size_t tile_rows_max = 64 << 10;

// With more for each item, a tile's numbers are too crowded for its buckets.
constexpr std::size_t moves_per_item_max = 3;

using Items = std::span<std::uint64_t>;
using Ends = std::array<std::uint32_t, 1 << digit_bits_max>;

// By one digit. `ends` is told where the items of each value end.
void deal_by_digit(Items from, Items to, unsigned first_bit, unsigned width, Ends& ends) {
  const auto digit = [=](std::uint64_t item) { return item >> first_bit & ((1U << width) - 1); };
  const std::span<std::uint32_t> starts = std::span(ends).first(std::size_t{1} << width);
  std::ranges::fill(starts, 0);
  for (const std::uint64_t item : from) ++starts[digit(item)];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  for (const std::uint64_t item : from) to[starts[digit(item)]++] = item;
}

// Gives whichever of the two ends up with them.
Items sort_by_digits(Items items, Items spare, unsigned first_bit, unsigned bits) {
  const unsigned widest = std::clamp<unsigned>(std::bit_width(items.size()), 4, digit_bits_max);
  Ends ends;  // NOLINT(*-member-init)
  for (unsigned passes = (bits + widest - 1) / widest; passes > 0; --passes) {
    const unsigned width = bits / passes;
    deal_by_digit(items, spare, first_bit, width, ends);
    std::swap(items, spare);
    first_bit += width;
    bits -= width;
  }
  return items;
}

struct Spread {
  std::uint64_t least = 0;
  std::uint64_t varying = 0;  // The bits that any distance from the least has.
};

VECTORISED Spread spread_of(std::span<const std::int64_t> numbers) {
  std::int64_t least = INT64_MAX;
  for (const std::int64_t number : numbers) least = std::min(least, number);
  Spread spread{static_cast<std::uint64_t>(least)};
  for (const std::int64_t number : numbers) spread.varying |= number - spread.least;
  return spread;
}

VECTORISED void take_rows(std::span<const std::uint64_t> items, std::uint64_t mask,
                          std::uint32_t* __restrict rows) {
  for (std::size_t i = 0; i < items.size(); ++i) rows[i] = items[i] & mask;
}

// The first row after that one whose number is less than the one before it, or else the end.
VECTORISED std::size_t end_of_stretch(std::span<const std::int64_t> numbers, std::size_t row) {
  constexpr std::size_t step = 32;
  for (++row; row + step <= numbers.size(); row += step) {
    std::int64_t falls = 0;
    for (std::size_t i = 0; i < step; ++i) falls |= numbers[row + i] < numbers[row + i - 1] ? 1 : 0;
    if (falls != 0) break;
  }
  while (row < numbers.size() && numbers[row] >= numbers[row - 1]) ++row;
  return row;
}

// Deals them by their bits from `first_bit` on, which leaves few out of place, and moves those.
// Gives up if they are many.
bool sort_by_buckets(Items from, Items to, unsigned first_bit, std::span<std::uint32_t> buckets) {
  std::ranges::fill(buckets, 0);
#pragma GCC unroll 4
  for (const std::uint64_t item : from) ++buckets[item >> first_bit];
  std::uint32_t start = 0;
#pragma GCC unroll 8
  for (std::uint32_t& bucket : buckets) start += std::exchange(bucket, start);
#pragma GCC unroll 4
  for (const std::uint64_t item : from) to[buckets[item >> first_bit]++] = item;
  std::size_t moves = 0;
  std::uint64_t greatest = 0;
  for (std::size_t i = 0; i < to.size(); ++i) {
    const std::uint64_t item = to[i];
    if (item >= greatest) [[likely]] {
      greatest = item;
      continue;
    }
    std::size_t place = i;
    for (; place > 0 && to[place - 1] > item; --place) to[place] = to[place - 1];
    to[place] = item;
    if ((moves += i - place) > moves_per_item_max * to.size()) return false;
  }
  return true;
}

VECTORISED bool are_as_they_lie(std::span<const std::uint32_t> rows) {
  std::uint32_t differences = 0;
  for (std::uint32_t place = 0; const std::uint32_t row : rows) differences |= row ^ place++;
  return differences == 0;
}

struct Stretch {
  std::uint32_t next = 0;
  std::uint32_t end = 0;
};

// Sorts rows that are still as they lie, if the numbers rise for long stretches, as the stamps of
// runs do. Otherwise it gives false, and leaves them.
bool merge_stretches(std::span<const std::int64_t> numbers, std::span<std::uint32_t> rows,
                     std::vector<std::uint64_t>& items, std::vector<std::uint64_t>& spare) {
  const std::size_t count = rows.size();
  std::int64_t least = INT64_MAX;
  std::int64_t greatest = INT64_MIN;
  std::vector<Stretch> stretches;
  for (std::uint32_t first = 0; first < count; first = stretches.back().end) {
    if (stretches.size() >= count / stretch_rows_min) return false;
    stretches.push_back({first, static_cast<std::uint32_t>(end_of_stretch(numbers, first))});
    least = std::min(least, numbers[first]);
    greatest = std::max(greatest, numbers[stretches.back().end - 1]);
  }
  if (stretches.size() <= 1) return true;
  const auto distance = [=](std::int64_t number) {
    return static_cast<std::uint64_t>(number) - least;
  };
  const std::size_t tile_rows =
      std::clamp(tile_rows_per_stretch * stretches.size(), tile_rows_min, tile_rows_max);
  const auto row_bits = static_cast<unsigned>(std::bit_width(count));
  const auto tile_bits =
      static_cast<unsigned>(std::bit_width(distance(greatest) / (count / tile_rows + 1)));
  if (tile_bits + row_bits >= 64) return false;
  const std::uint64_t tile_size = std::uint64_t{1} << tile_bits;
  std::vector<std::uint32_t> buckets;
  bool is_crowded = false;
  for (std::uint64_t done = 0, start = 0; done < count;) {
    std::size_t taken = 0;
    std::uint64_t next_start = UINT64_MAX;
    for (Stretch& stretch : stretches) {
      std::size_t row = stretch.next;
      if (items.size() < taken + stretch.end - row) items.resize(taken + stretch.end - row);
      std::uint64_t* item = items.data() + taken;
      for (const std::size_t end = stretch.end; row < end; ++row) {
        const std::uint64_t within = distance(numbers[row]) - start;
        if (within >= tile_size) {
          next_start = std::min(next_start, start + within);
          break;
        }
        *item++ = within << row_bits | row;
      }
      taken += row - std::exchange(stretch.next, row);
    }
    const Items tile = std::span(items).first(taken);
    if (spare.size() < tile.size()) spare.resize(tile.size());
    Items sorted = std::span(spare).first(tile.size());
    const unsigned bucket_bits = std::min<unsigned>(std::bit_width(tile.size()), tile_bits);
    buckets.resize(std::size_t{1} << bucket_bits);
    is_crowded =
        is_crowded || !sort_by_buckets(tile, sorted, row_bits + tile_bits - bucket_bits, buckets);
    if (is_crowded) sorted = sort_by_digits(tile, sorted, row_bits, tile_bits);
    take_rows(sorted, (std::uint64_t{1} << row_bits) - 1, &rows[done]);
    done += tile.size();
    start = next_start;
  }
  return true;
}

}  // namespace

void RadixOrder::reset(std::size_t count) {
  rows_.resize(count);
  std::iota(rows_.begin(), rows_.end(), 0);
}

void RadixOrder::sort_by(std::span<const std::int64_t> numbers) {
  if (are_as_they_lie(rows_) && merge_stretches(numbers, rows_, items_, spare_)) return;
  const std::size_t count = rows_.size();
  const auto row_bits = static_cast<unsigned>(std::bit_width(count));
  auto [least, varying] = spread_of(numbers);
  items_.resize(count);
  spare_.resize(count);
  // One round is enough, unless the numbers span more bits than an item has room for.
  while (varying != 0) {
    const int shift = std::countr_zero(varying);
    const unsigned bits = std::min<unsigned>(std::bit_width(varying >> shift), 64 - row_bits);
    for (std::size_t i = 0; i < count; ++i)
      items_[i] = (numbers[rows_[i]] - least) >> shift << row_bits | rows_[i];
    sort_items(row_bits, bits);
    varying = varying >> shift >> bits << bits << shift;
  }
}

// Puts their rows in `rows_`.
void RadixOrder::sort_items(unsigned first_bit, unsigned bits) {
  const std::uint64_t mask = (std::uint64_t{1} << first_bit) - 1;
  if (first_bit <= part_bits + 1)
    return take_rows(sort_by_digits(items_, spare_, first_bit, bits), mask, rows_.data());
  // A wider first digit is worth it if the parts then need one pass fewer.
  unsigned width = std::min(first_bit - part_bits, digit_bits_max);
  const unsigned rest = (bits - std::min(width, bits)) % digit_bits_max;
  width = std::min({width + (rest <= 3 ? rest : 0), digit_bits_max, bits});
  Ends ends;  // NOLINT(*-member-init)
  deal_by_digit(items_, spare_, first_bit + bits - width, width, ends);
  for (std::size_t part = 0, first = 0; first < items_.size(); first = ends[part++]) {
    const Items own = std::span(spare_).subspan(first, ends[part] - first);
    if (own.empty()) continue;
    const Items sorted =
        sort_by_digits(own, std::span(items_).first(own.size()), first_bit, bits - width);
    take_rows(sorted, mask, &rows_[first]);
  }
}

}  // namespace freezeframe::storage
