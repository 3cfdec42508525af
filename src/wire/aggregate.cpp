#include "wire/aggregate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/bytes.h"
#include "base/vectorised.h"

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

constexpr std::size_t chunk_values = 64;

// Floats that are finite and alike in size sum exactly in a double, in any order, so this needs
// no branch. They are compared as integers, which the compiler is free to reorder. Returns
// false, having done nothing, for other floats.
VECTORISED bool add_alike(Aggregate& into, const std::uint8_t* first, std::size_t stride,
                          std::size_t values) {
  constexpr int fraction_bits = 23;
  constexpr std::int32_t magnitude = INT32_MAX;
  // A sum has 24 bits, 6 for the count, and the spread of the exponents.
  constexpr int spread_max = 53 - 24 - 6;
  const auto ordered = [](std::int32_t bits) { return bits ^ (bits >> 31 & magnitude); };

  std::array<std::int32_t, chunk_values> bits{};
  for (std::size_t i = 0; i < values; ++i) bits[i] = load<std::int32_t>(first + i * stride);
  std::int32_t least = INT32_MAX;
  std::int32_t greatest = INT32_MIN;
  std::int32_t largest = 0;
  std::uint32_t below_smallest = UINT32_MAX;  // Zero wraps round, and so does not count.
  for (std::size_t i = 0; i < values; ++i) {
    least = std::min(least, ordered(bits[i]));
    greatest = std::max(greatest, ordered(bits[i]));
    largest = std::max(largest, bits[i] & magnitude);
    below_smallest = std::min(below_smallest, static_cast<std::uint32_t>(bits[i] & magnitude) - 1);
  }
  const int exponent = largest >> fraction_bits;
  if (exponent == 255 ||
      exponent - static_cast<int>(below_smallest >> fraction_bits) > spread_max) {
    return false;
  }
  std::array<double, 8> sums{};
  for (std::size_t i = 0; i < chunk_values; i += sums.size()) {
    for (std::size_t j = 0; j < sums.size(); ++j) sums[j] += std::bit_cast<float>(bits[i + j]);
  }
  add_exactly(into.sum, std::reduce(sums.begin(), sums.end()));
  into.min = std::min<double>(into.min, std::bit_cast<float>(ordered(least))) + 0.0;
  into.max = std::max<double>(into.max, std::bit_cast<float>(ordered(greatest))) + 0.0;
  return true;
}

void add_floats(Aggregate& into, const std::uint8_t* first, std::size_t stride,
                std::size_t values) {
  for (std::size_t done = 0; done < values; done += chunk_values) {
    const std::size_t count = std::min(chunk_values, values - done);
    const std::uint8_t* chunk = first + done * stride;
    if (count < 8 || !add_alike(into, chunk, stride, count)) {
      add_numbers<float>(into, chunk, stride, count);
    }
  }
}

}  // namespace

void Aggregate::add(ChannelType type, const std::uint8_t* first, std::size_t stride,
                    std::size_t values) {
  count += values;
  switch (type) {
    case ChannelType::float32:
      return add_floats(*this, first, stride, values);
    case ChannelType::float64:
      return add_numbers<double>(*this, first, stride, values);
    case ChannelType::int64:
      return add_numbers<std::int64_t>(*this, first, stride, values);
    case ChannelType::uint16:
      return add_numbers<std::uint16_t>(*this, first, stride, values);
    case ChannelType::boolean:
      return add_numbers<std::uint8_t>(*this, first, stride, values);
    case ChannelType::blob:
    case ChannelType::text:
      return;
  }
}

void Aggregate::merge(const Aggregate& other) {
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

}  // namespace freezeframe
