#include "history/reading/radix_order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/vectorised.h"

namespace freezeframe::storage {
namespace {

// With more, the places that a pass writes to would leave the first-level cache.
constexpr unsigned digit_bits_max = 11;

// So many are sorted within the second-level cache. More are first dealt into such parts.
constexpr unsigned part_bits = 13;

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

}  // namespace

void RadixOrder::reset(std::size_t count) {
  rows_.resize(count);
  std::iota(rows_.begin(), rows_.end(), 0);
}

void RadixOrder::sort_by(std::span<const std::int64_t> numbers) {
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
