#include "wire/aggregate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/bytes.h"
#include "base/lanes.h"
#include "base/vectorised.h"
#include "wire/float_rows.h"

namespace freezeframe {
namespace {

// 2^64 values below this cannot overflow, and scaling one above it loses no bit.
constexpr double huge = 0x1p900;
constexpr double huge_scale = 0x1p-200;

// Sets `total` to the rounded sum and returns what the rounding lost (Knuth's two-sum).
double add_rounded(double& total, double value) {
  const double sum = total + value;
  const double taken = sum - total;
  const double lost = (total - (sum - taken)) + (value - taken);
  total = sum;
  return lost;
}

template <class Partials>
void add_exactly(Partials& partials, double value) {
  std::size_t kept = 0;
  for (const double partial : partials) {
    if (const double lost = add_rounded(value, partial); lost != 0) partials[kept++] = lost;
  }
  partials.resize(kept);
  if (value != 0) partials.push_back(value);
}

// The nearest double to the exact total, so that equal totals round alike however they are split.
template <class Partials>
double rounded(const Partials& partials) {
  double total = 0;
  double lost = 0;
  std::size_t left = partials.size();
  while (left > 0 && lost == 0) lost = add_rounded(total, partials[--left]);
  // If what was lost is exactly half a unit, the partials beneath it break the tie.
  if (left > 0 && (lost < 0) == (partials[left - 1] < 0)) {
    const double beyond = total + 2 * lost;
    if (beyond - total == 2 * lost) total = beyond;
  }
  return total;
}

template <class T>
void add_numbers(Aggregate& into, const std::uint8_t* first, std::size_t stride,
                 std::size_t values) {
  // Readings of one channel are alike in size, so a plain double usually sums them exactly.
  double total = 0;
  double least = into.min;
  double greatest = into.max;
  for (std::size_t i = 0; i < values; ++i) {
    const T stored = load<T>(first + i * stride);
    double value = static_cast<double>(stored);
    least = std::min(least, value);
    greatest = std::max(greatest, value);
    if constexpr (std::is_same_v<T, std::int64_t>) {
      add_exactly(into.sum, static_cast<double>(stored % 4096));
      value = static_cast<double>(stored - stored % 4096);
    }
    if (std::abs(value) < huge) {
      if (const double lost = add_rounded(total, value); lost != 0) add_exactly(into.sum, lost);
    } else if (std::isfinite(value)) {
      add_exactly(into.huge_sum, value * huge_scale);
    } else if (std::isnan(value)) {
      --into.count;
    }
  }
  add_exactly(into.sum, total);
  // Adding zero turns -0 into +0. They compare equal, so order would decide which is kept.
  into.min = least + 0.0;
  into.max = greatest + 0.0;
}

// Doubles, as their bits: the compiler may reorder comparisons of integers. Zeros pad it.
using Chunk = std::array<std::int64_t, 64>;

// If numbers are alike in size, each can be cut into a high and a low part so that either kind sums
// exactly in a double, in any order (Rump, Ogita and Oishi). That needs no branch. Returns false,
// having done nothing, for other numbers.
VECTORISED bool add_alike(Aggregate& into, const Chunk& bits, std::size_t count) {
  constexpr int fraction_bits = 52;
  constexpr std::int64_t magnitude = INT64_MAX;
  constexpr int count_bits = 6;
  // The low parts have the last bits of the largest number, and those of smaller ones below them.
  constexpr int spread_max = 53 - 2 * count_bits;
  const auto ordered = [](std::int64_t word) { return word ^ (word >> 63 & magnitude); };

  std::int64_t least = INT64_MAX;
  std::int64_t greatest = INT64_MIN;
  std::int64_t largest = 0;
  std::uint64_t below_smallest = UINT64_MAX;  // Zero wraps round, and so does not count.
  for (std::size_t i = 0; i < count; ++i) {
    least = std::min(least, ordered(bits[i]));
    greatest = std::max(greatest, ordered(bits[i]));
    largest = std::max(largest, bits[i] & magnitude);
    below_smallest = std::min(below_smallest, static_cast<std::uint64_t>(bits[i] & magnitude) - 1);
  }
  const std::int64_t exponent = largest >> fraction_bits;
  if (largest >= std::bit_cast<std::int64_t>(huge) ||
      exponent - static_cast<std::int64_t>(below_smallest >> fraction_bits) > spread_max) {
    return false;
  }
  const auto above_all = std::bit_cast<double>((exponent + 1 + count_bits) << fraction_bits);
  std::array<double, 8> highs{};
  std::array<double, 8> lows{};
  for (std::size_t first = 0; first < bits.size(); first += highs.size()) {
    for (std::size_t i = 0; i < highs.size(); ++i) {
      const auto value = std::bit_cast<double>(bits[first + i]);
      const double high = (value + above_all) - above_all;
      highs[i] += high;
      lows[i] += value - high;
    }
  }
  add_exactly(into.sum, std::reduce(highs.begin(), highs.end()));
  add_exactly(into.sum, std::reduce(lows.begin(), lows.end()));
  into.min = std::min(into.min, std::bit_cast<double>(ordered(least))) + 0.0;
  into.max = std::max(into.max, std::bit_cast<double>(ordered(greatest))) + 0.0;
  return true;
}

template <class T>
void add_reals(Aggregate& into, const std::uint8_t* first, std::size_t stride, std::size_t values) {
  if (values < 8) return add_numbers<T>(into, first, stride, values);
  Chunk bits;
  for (std::size_t done = 0; done < values; done += bits.size()) {
    const std::uint8_t* from = first + done * stride;
    const std::size_t count = std::min(bits.size(), values - done);
    for (std::size_t i = 0; i < count; ++i) {
      bits[i] = std::bit_cast<std::int64_t>(static_cast<double>(load<T>(from + i * stride)));
    }
    std::fill(bits.begin() + count, bits.end(), 0);
    if (!add_alike(into, bits, count)) add_numbers<T>(into, from, stride, count);
  }
}

// Of floats, from their bits.
struct FloatSpread {
  std::int32_t least = INT32_MAX;
  std::int32_t greatest = INT32_MIN;
  std::uint32_t below_smallest = UINT32_MAX;  // Zero wraps round, and so does not count.

  static std::int32_t ordered(std::int32_t bits) { return bits ^ (bits >> 31 & INT32_MAX); }

  void cover(std::int32_t bits) {
    const std::int32_t rank = ordered(bits);
    const std::uint32_t below = static_cast<std::uint32_t>(bits & INT32_MAX) - 1;
    const auto [low, high, small] = *this;
    least = rank < low ? rank : low;
    greatest = rank > high ? rank : high;
    below_smallest = below < small ? below : small;
  }
};

// A double has 29 bits more than a float. So a few floats that are alike in size sum exactly in
// one, in any order. Returns false, having done nothing, for others.
constexpr int floats_bits = 9;
constexpr std::size_t floats_at_once = 1 << floats_bits;
constexpr std::size_t floats_min = 2;
bool add_if_alike(Aggregate& into, const FloatSpread& spread, double sum) {
  constexpr int fraction_bits = 23;
  constexpr int spread_max = 28 - floats_bits;
  const auto [least, greatest, below_smallest] = spread;
  const std::int32_t largest = std::max(greatest, ~least);
  if (largest >= std::bit_cast<std::int32_t>(std::numeric_limits<float>::infinity()) ||
      (largest >> fraction_bits) - static_cast<int>(below_smallest >> fraction_bits) > spread_max) {
    return false;
  }
  add_exactly(into.sum, sum);
  into.min = std::min<double>(into.min, std::bit_cast<float>(FloatSpread::ordered(least))) + 0.0;
  into.max = std::max<double>(into.max, std::bit_cast<float>(FloatSpread::ordered(greatest))) + 0.0;
  return true;
}

constexpr std::size_t lanes = 8;
using NarrowLanes = LanesOf<std::uint32_t, lanes>;
using Floats = LanesOf<float, lanes>;
using HalfOfFloats = LanesOf<float, lanes / 2>;
using HalfOfSums = LanesOf<double, lanes / 2>;

// For up to so many channels. A NaN may be missed by the bounds, but not by the sum.
VECTORISED void add_float_lanes(std::span<Aggregate> channels, const std::uint8_t* first,
                                std::size_t stride, std::size_t count,
                                std::array<bool, lanes>& added) {
  const auto row = [=](std::size_t i) {
    Floats floats;
    std::memcpy(&floats, first + i * stride, sizeof floats);
    return floats;
  };
  const auto half_row = [=](std::size_t i, std::size_t half) {
    HalfOfFloats floats;
    std::memcpy(&floats, first + i * stride + half * sizeof floats, sizeof floats);
    return HalfOfSums{floats[0], floats[1], floats[2], floats[3]};
  };
  const auto lesser = [](const Floats& one, const Floats& other) {
    return one < other ? one : other;
  };
  const auto greater = [](const Floats& one, const Floats& other) {
    return one > other ? one : other;
  };
  Floats least = row(0);
  Floats greatest = least;
  HalfOfSums low = count % 2 == 1 ? half_row(0, 0) : HalfOfSums{};
  HalfOfSums high = count % 2 == 1 ? half_row(0, 1) : HalfOfSums{};
  for (std::size_t i = count % 2; i < count; i += 2) {
    least = lesser(least, lesser(row(i), row(i + 1)));
    greatest = greater(greatest, greater(row(i), row(i + 1)));
    low += half_row(i, 0) + half_row(i + 1, 0);
    high += half_row(i, 1) + half_row(i + 1, 1);
  }
  const auto below = [](const Floats& floats) { return (NarrowLanes(floats) & INT32_MAX) - 1; };
  const auto lower = [](const NarrowLanes& one, const NarrowLanes& other) {
    return one < other ? one : other;
  };
  // The smallest is a bound, unless the channel reaches zero from somewhere else.
  NarrowLanes below_smallest = lower(below(least), below(greatest));
  bool reaches_zero = false;
  for (std::size_t i = 0; i < channels.size(); ++i)
    reaches_zero |= least[i] <= 0 && greatest[i] >= 0 && least[i] < greatest[i];
  for (std::size_t i = 0; reaches_zero && i < count; ++i)
    below_smallest = lower(below_smallest, below(row(i)));
  const std::array sum{low[0], low[1], low[2], low[3], high[0], high[1], high[2], high[3]};
  const auto rank = [](float bound) {
    return FloatSpread::ordered(std::bit_cast<std::int32_t>(bound));
  };
  for (std::size_t i = 0; i < channels.size(); ++i) {
    const FloatSpread spread{rank(least[i]), rank(greatest[i]), below_smallest[i]};
    added[i] = !std::isnan(sum[i]) && add_if_alike(channels[i], spread, sum[i]);
  }
}

VECTORISED bool add_alike_floats(Aggregate& into, const std::uint8_t* floats, std::size_t count) {
  FloatSpread spread;
  for (std::size_t i = 0; i < count; ++i)
    spread.cover(load<std::int32_t>(floats + i * sizeof(float)));
  const auto value = [=](std::size_t i) -> double {
    return load<float>(floats + i * sizeof(float));
  };
  std::array<double, 8> sums{};
  std::size_t done = 0;
  for (; done + sums.size() <= count; done += sums.size()) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < sums.size(); ++i) sums[i] += value(done + i);
  }
  double rest = 0;
  for (; done < count; ++done) rest += value(done);
  return add_if_alike(into, spread, std::reduce(sums.begin(), sums.end(), rest));
}

void add_floats(Aggregate& into, const std::uint8_t* first, std::size_t stride,
                std::size_t values) {
  if (values < floats_min) return add_numbers<float>(into, first, stride, values);
  std::array<std::uint8_t, floats_at_once * sizeof(float)> gathered;  // NOLINT(*-member-init)
  for (std::size_t done = 0; done < values; done += floats_at_once) {
    const std::uint8_t* from = first + done * stride;
    const std::size_t count = std::min(floats_at_once, values - done);
    if (stride != sizeof(float)) {
      for (std::size_t i = 0; i < count; ++i) {
        store(&gathered[i * sizeof(float)], load<std::uint32_t>(from + i * stride));
      }
      from = gathered.data();
    }
    if (!add_alike_floats(into, from, count)) add_reals<float>(into, from, sizeof(float), count);
  }
}

// Of 32 bits or fewer, so that the sum of a million is exact in a double.
template <class T>
void add_integers(Aggregate& into, const std::uint8_t* first, std::size_t stride,
                  std::size_t values) {
  constexpr std::size_t at_once = 1 << 20;
  for (std::size_t done = 0; done < values; done += at_once) {
    T least = std::numeric_limits<T>::max();
    T greatest = std::numeric_limits<T>::min();
    std::int64_t sum = 0;
    for (std::size_t i = done, end = std::min(values, done + at_once); i < end; ++i) {
      const T value = load<T>(first + i * stride);
      least = std::min(least, value);
      greatest = std::max(greatest, value);
      sum += value;
    }
    add_exactly(into.sum, static_cast<double>(sum));
    into.min = std::min<double>(into.min, least);
    into.max = std::max<double>(into.max, greatest);
  }
}

}  // namespace

void add_float_rows(std::span<Aggregate> channels, const std::uint8_t* first, std::size_t stride,
                    std::size_t records) {
  for (std::size_t next = 0; next < channels.size(); next += lanes) {
    const auto some = channels.subspan(next, std::min(lanes, channels.size() - next));
    for (std::size_t done = 0; done < records; done += floats_at_once) {
      const std::uint8_t* from = first + done * stride + next * sizeof(float);
      const std::size_t count = std::min(floats_at_once, records - done);
      std::array<bool, lanes> added{};
      if (records >= floats_min) add_float_lanes(some, from, stride, count, added);
      for (std::size_t i = 0; i < some.size(); ++i) {
        some[i].count += count;
        if (!added[i]) add_reals<float>(some[i], from + i * sizeof(float), stride, count);
      }
    }
  }
}

void Aggregate::add(ChannelType type, const std::uint8_t* first, std::size_t stride,
                    std::size_t values) {
  count += values;
  switch (type) {
    case ChannelType::float32:
      return add_floats(*this, first, stride, values);
    case ChannelType::float64:
      return add_reals<double>(*this, first, stride, values);
    case ChannelType::int64:
      return add_numbers<std::int64_t>(*this, first, stride, values);
    case ChannelType::uint16:
      return add_integers<std::uint16_t>(*this, first, stride, values);
    case ChannelType::int16:
      return add_integers<std::int16_t>(*this, first, stride, values);
    case ChannelType::int32:
      return add_integers<std::int32_t>(*this, first, stride, values);
    case ChannelType::boolean:
      return add_integers<std::uint8_t>(*this, first, stride, values);
    case ChannelType::blob:
    case ChannelType::text:
      return;
  }
}

void Aggregate::merge(const Aggregate& other) {
  if (other.count == 0) return;
  if (count == 0 || !other.direction) {
    direction = other.direction;
  } else if (direction) {
    direction->merge(*other.direction);
  }
  count += other.count;
  min = std::min(min, other.min);
  max = std::max(max, other.max);
  for (const double partial : other.sum) add_exactly(sum, partial);
  for (const double partial : other.huge_sum) add_exactly(huge_sum, partial);
}

double Aggregate::mean() const {
  if (std::isinf(min) || std::isinf(max)) return min + max;
  const auto divisor = static_cast<double>(count);
  return rounded(sum) / divisor + rounded(huge_sum) / divisor / huge_scale;
}

double Aggregate::mean_angle(AngleUnit unit) const {
  if (min == max) return min;
  if (!direction || !std::isfinite(min) || !std::isfinite(max)) return NAN;
  const double half_turn = full_turn(unit) / 2;
  const double centre = std::nearbyint(std::midpoint(min, max) / half_turn) * half_turn;
  const double angle = direction->angle(unit, count, centre);
  // The mean of less than half a turn lies within it, but for rounding.
  return max - min < half_turn ? std::clamp(angle, min, max) : angle;
}

}  // namespace freezeframe
