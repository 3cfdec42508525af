#include "history/blocks/waveform.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/vectorised.h"
#include "history/blocks/column.h"

namespace freezeframe::storage {
namespace {

// Enough for a sine and its noise. On real waveforms more terms cost about what they save.
constexpr std::size_t order = 4;
// The weights and the first values take 40 bytes, which fewer do not earn back.
constexpr std::size_t values_min = 128;
// So many residuals share one width.
constexpr std::size_t segment_size = 64;
// The width is at least such that the rest of any residual fits this many bits.
constexpr unsigned quotient_bits = 4;
constexpr std::size_t code_bytes_max = (32 + (1 << quotient_bits)) / 8 + 1;
constexpr int weight_fraction_bits = 20;
constexpr double weight_max = 15;

using Weights = std::array<std::int32_t, order>;
// Entry [i][j] is the sum of the products of the levels i and j places before each predicted one.
using Products = std::array<std::array<std::int64_t, order + 1>, order + 1>;

// Each count is `origin + level * step`.
struct Lattice {
  std::uint32_t origin = 0;
  std::uint32_t step = 0;
};

std::uint32_t zigzag(std::uint32_t value) { return value << 1 ^ -(value >> 31); }
std::uint32_t unzigzag(std::uint32_t value) { return value >> 1 ^ -(value & 1); }

// Many devices multiply their converter's readings by a constant.
VECTORISED Lattice find_levels(const Strided values, std::span<std::int32_t> levels) {
  for (std::size_t i = 0; values.size == 2 && i < levels.size(); ++i)
    levels[i] = load<std::int16_t>(values.first + i * values.stride);
  for (std::size_t i = 0; values.size == 4 && i < levels.size(); ++i)
    levels[i] = load<std::int32_t>(values.first + i * values.stride);
  std::int32_t least = INT32_MAX;
  std::int32_t greatest = INT32_MIN;
  for (const std::int32_t level : levels) {
    least = std::min(least, level);
    greatest = std::max(greatest, level);
  }
  const auto above = [=](std::uint32_t level) { return level - static_cast<std::uint32_t>(least); };
  std::uint32_t step = 0;
  for (std::size_t i = 0; i < levels.size() && step != 1; ++i) {
    if (step == 0 || above(levels[i]) % step != 0) step = std::gcd(step, above(levels[i]));
  }
  step = std::max(step, 1U);
  const auto middle = static_cast<std::uint32_t>((std::uint64_t{above(greatest)} / step + 1) / 2);
  if (step == 1) {
    for (std::int32_t& level : levels) level = static_cast<std::int32_t>(above(level) - middle);
  } else {
    for (std::int32_t& level : levels)
      level = static_cast<std::int32_t>(above(level) / step - middle);
  }
  return {least + middle * step, step};
}

// In integers, so that every instruction set gives the same weights, and replicas the same files.
VECTORISED Products products_of(std::span<const std::int32_t> levels) {
  constexpr int level_bits_max = 24;  // The sums of a longest run then fit.
  std::uint32_t all = 0;
  for (const std::int32_t level : levels) all |= zigzag(level);
  const int shift = std::max(static_cast<int>(std::bit_width(all)) - level_bits_max, 0);
  const auto times = [=](std::size_t a, std::size_t b) {
    return std::int64_t{levels[a] >> shift} * (levels[b] >> shift);
  };
  const std::size_t count = levels.size();
  Products products{};
  for (std::size_t lag = 0; lag <= order; ++lag) {
    std::int64_t sum = 0;
    for (std::size_t i = order; i < count; ++i) sum += times(i, i - lag);
    products[0][lag] = products[lag][0] = sum;
    for (std::size_t i = 1, j = lag + 1; j <= order; ++i, ++j) {
      sum += times(order - i, order - j) - times(count - i, count - j);
      products[i][j] = products[j][i] = sum;
    }
  }
  return products;
}

// Least squares. A term that adds nothing to those before it gets no weight.
Weights weights_for(const Products& products) {
  std::array<std::array<double, order + 1>, order + 1> rows{};
  for (std::size_t i = 1; i <= order; ++i) std::ranges::copy(products[i], rows[i].begin());
  for (std::size_t i = 1; i <= order; ++i) {
    const double pivot = rows[i][i];
    const bool helps = pivot > 1e-13 * static_cast<double>(products[i][i]);
    for (double& entry : rows[i]) entry = helps ? entry / pivot : 0;
    for (std::size_t other = 1; other <= order; ++other) {
      const double factor = other == i ? 0 : rows[other][i];
      for (std::size_t j = 0; j <= order; ++j) rows[other][j] -= factor * rows[i][j];
    }
  }
  Weights weights{};
  for (std::size_t i = 0; i < order; ++i) {
    const double weight = std::clamp(rows[i + 1][0], -weight_max, weight_max);
    weights[i] = static_cast<std::int32_t>(std::lround(weight * (1 << weight_fraction_bits)));
  }
  return weights;
}

// Of the level after these, the latest first. It wraps round, since stored weights may be anything.
std::uint32_t prediction(const Weights& weights, const std::array<std::int32_t, order>& before) {
  std::uint64_t sum = 1 << (weight_fraction_bits - 1);
#pragma GCC unroll 4
  for (std::size_t i = 1; i <= order; ++i)
    sum += std::int64_t{weights[order - i]} * before[order - i];
  return static_cast<std::uint32_t>(sum >> weight_fraction_bits);
}

VECTORISED void find_residuals(std::span<const std::int32_t> levels, const Weights weights,
                               std::uint32_t* __restrict into) {
  for (std::size_t i = order; i < levels.size(); ++i) {
    into[i - order] = zigzag(levels[i] - prediction(weights, {levels[i - 1], levels[i - 2],
                                                              levels[i - 3], levels[i - 4]}));
  }
}

// It may write up to a word past the end that it returns.
VECTORISED std::uint8_t* put_segment(std::uint8_t* to, std::span<const std::uint32_t> residuals) {
  std::uint64_t sum = 0;
  std::uint32_t all = 0;
  for (const std::uint32_t each : residuals) {
    sum += each;
    all |= each;
  }
  const unsigned width = std::max<unsigned>(std::bit_width(sum / residuals.size() / 2),
                                            std::bit_width(all >> quotient_bits));
  *to++ = width;
  std::uint64_t pending = 0;
  unsigned filled = 0;
  for (const std::uint64_t each : residuals) {
    filled += each >> width;
    pending |= ((each & ((std::uint64_t{1} << width) - 1)) << 1 | 1) << filled;
    filled += width + 1;
    store(to, pending);
    to += filled / 8;
    pending >>= filled & ~7U;
    filled %= 8;
  }
  return to + (filled + 7) / 8;
}

// The codes can be read for a segment's worth past `end`. The first levels are in `into` already.
VECTORISED void get_segments(const std::uint8_t* codes, const std::uint8_t* end,
                             const Weights weights, std::span<std::uint32_t> into) {
  std::array<std::int32_t, order> before{};
  std::reverse_copy(into.begin(), into.begin() + order, before.begin());
  for (std::size_t first = order; first < into.size() && codes < end; first += segment_size) {
    const unsigned width = *codes++ % 32;
    std::size_t bit = 0;
    for (std::uint32_t& level : into.subspan(first, std::min(segment_size, into.size() - first))) {
      const std::uint64_t word = load<std::uint64_t>(codes + bit / 8) >> bit % 8;
      const unsigned quotient = std::countr_zero(word | 1U << (1 << quotient_bits));
      const std::uint32_t rest = word >> (quotient + 1) & ((1U << width) - 1);
      bit += quotient + 1 + width;
      level = unzigzag(quotient << width | rest) + prediction(weights, before);
      before = {static_cast<std::int32_t>(level), before[0], before[1], before[2]};
    }
    codes += (bit + 7) / 8;
  }
}

}  // namespace

ByteSpan WaveformCodec::encode(const Strided values, std::size_t count) {
  if (count < values_min) return {};
  levels_.resize(count);
  residuals_.resize(count - order);
  const Lattice lattice = find_levels(values, levels_);
  const Weights weights = weights_for(products_of(levels_));
  find_residuals(levels_, weights, residuals_.data());

  if (bytes_.size() < packing_room(count)) bytes_.resize(packing_room(count));
  std::array<std::uint8_t, 1 + varint_size_max> head{waveform_mark};
  std::uint8_t* const body = bytes_.data() + head.size();
  std::uint8_t* end = put_varint(put_varint(body, zigzag(lattice.origin)), lattice.step);
  for (const std::int32_t weight : weights) end = put_varint(end, zigzag(weight));
  for (std::size_t i = 0; i < order; ++i) end = put_varint(end, zigzag(levels_[i]));
  for (std::span left(residuals_); !left.empty();) {
    const std::size_t size = std::min(segment_size, left.size());
    end = put_segment(end, left.first(size));
    left = left.subspan(size);
  }
  return {std::copy_backward(head.data(), put_varint(&head[1], end - body), body), end};
}

void WaveformCodec::decode(codec::Reader& in, std::span<std::uint32_t> into) {
  in.take(sizeof waveform_mark);
  codec::Reader body(in.take(next_varint(in)));
  if (into.empty()) return;
  const Lattice lattice{unzigzag(next_varint(body)), static_cast<std::uint32_t>(next_varint(body))};
  Weights weights{};
  for (std::int32_t& weight : weights)
    weight = static_cast<std::int32_t>(unzigzag(next_varint(body)));
  for (std::size_t i = 0; i < std::min(order, into.size()); ++i)
    into[i] = unzigzag(next_varint(body));
  if (into.size() > order) {
    const ByteSpan codes = body.take(body.left());
    const std::size_t room = codes.size() + segment_size * code_bytes_max;
    if (bytes_.size() < room) bytes_.resize(room);
    get_segments(bytes_.data(), std::ranges::copy(codes, bytes_.data()).out, weights, into);
  }
  for (std::uint32_t& level : into) level = lattice.origin + level * lattice.step;
}

}  // namespace freezeframe::storage
