#include "wire/direction.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>

#include "base/bytes.h"
#include "base/numbers.h"
#include "base/vectorised.h"

namespace freezeframe {
namespace {

constexpr int low_bits = 20;

// Adding the first rounds a number to a whole one, and adding the second to a multiple of 2^-40.
constexpr double whole_rounder = 0x1.8p52;
constexpr double fraction_rounder = 0x1.8p12;

// A sine is off by less than this many 2^-40.
constexpr double error_max = 16;

// So many turns have no fraction worth the name, and count as none.
constexpr double turns_max = 0x1p50;

using Chunk = std::array<double, 64>;

// The Taylor series of cos(x), or of sin(x) / x, as far as x^16.
template <int first_factor>
[[gnu::always_inline]] inline double series(double x_squared) {
  double sum = 1;
#pragma GCC unroll 8
  for (int factor = first_factor + 14; factor > 0; factor -= 2) {
    sum = 1 - sum * (x_squared * (1.0 / (factor * (factor + 1))));
  }
  return sum;
}

std::int64_t fixed_point(double number) {
  return std::bit_cast<std::int64_t>(number + fraction_rounder) -
         std::bit_cast<std::int64_t>(fraction_rounder);
}

void add_fixed(Direction::Sum& to, std::int64_t sum) {
  to.high += sum >> low_bits;
  to.low += sum & ((1 << low_bits) - 1);
}

// The library's sine differs between its versions, and replicas must agree to the bit.
VECTORISED void add_turns(Direction& to, const Chunk& turns, std::size_t count) {
  std::int64_t sines = 0;
  std::int64_t cosines = 0;
  for (std::size_t i = 0; i < count; ++i) {
    const double half =
        (turns[i] - ((turns[i] + whole_rounder) - whole_rounder)) * std::numbers::pi;
    const double sine = half * series<2>(half * half);
    const double cosine = series<1>(half * half);
    sines += fixed_point(2 * sine * cosine);
    cosines += fixed_point(1 - 2 * sine * sine);
  }
  add_fixed(to.sines, sines);
  add_fixed(to.cosines, cosines);
}

// Sets the first `count` turns, and returns whether all are usual ones, which need no other check.
template <class Real>
bool get_usual_turns(const std::uint8_t* first, std::size_t stride, std::size_t count,
                     double turns_per_unit, Chunk& turns) {
  std::array<Real, std::tuple_size_v<Chunk>> angles;  // NOLINT(*-member-init)
#pragma GCC unroll 8
  for (std::size_t i = 0; i < count; ++i) angles[i] = load<Real>(first + i * stride);
  std::int64_t largest = 0;
  for (std::size_t i = 0; i < count; ++i) {
    turns[i] = angles[i] * turns_per_unit;
    largest = std::max(largest, std::bit_cast<std::int64_t>(turns[i]) & INT64_MAX);
  }
  return largest < std::bit_cast<std::int64_t>(turns_max);
}

VECTORISED bool get_usual_turns(ChannelType type, const std::uint8_t* first, std::size_t stride,
                                std::size_t count, double turns_per_unit, Chunk& turns) {
  if (type == ChannelType::float32)
    return get_usual_turns<float>(first, stride, count, turns_per_unit, turns);
  return type == ChannelType::float64 &&
         get_usual_turns<double>(first, stride, count, turns_per_unit, turns);
}

double total_of(const Direction::Sum& sum) {
  __extension__ using Wide = __int128;
  return static_cast<double>(Wide{sum.high} * (1 << low_bits) + sum.low);
}

}  // namespace

double full_turn(AngleUnit unit) { return unit == AngleUnit::degrees ? 360 : 2 * std::numbers::pi; }

void Direction::add(AngleUnit unit, ChannelType type, const std::uint8_t* first, std::size_t stride,
                    std::size_t values) {
  const double turns_per_unit = 1 / full_turn(unit);
  Chunk turns;
  for (std::size_t done = 0; done < values;) {
    std::size_t count = std::min(turns.size(), values - done);
    if (get_usual_turns(type, first + done * stride, stride, count, turns_per_unit, turns)) {
      add_turns(*this, turns, count);
      done += count;
      continue;
    }
    for (count = 0; done < values && count < turns.size(); ++done) {
      const double turn = number_at(first + done * stride, type) * turns_per_unit;
      if (std::isfinite(turn)) turns[count++] = std::abs(turn) < turns_max ? turn : 0;
    }
    add_turns(*this, turns, count);
  }
}

void Direction::merge(const Direction& other) {
  sines = {sines.high + other.sines.high, sines.low + other.sines.low};
  cosines = {cosines.high + other.cosines.high, cosines.low + other.cosines.low};
}

double Direction::angle(AngleUnit unit, std::uint64_t count, double near) const {
  const double sine = total_of(sines);
  const double cosine = total_of(cosines);
  if (std::max(std::abs(sine), std::abs(cosine)) <= error_max * static_cast<double>(count)) {
    return NAN;
  }
  const double turn = full_turn(unit);
  double angle = std::atan2(sine, cosine) * (turn / full_turn(AngleUnit::radians));
  angle += std::nearbyint((near - angle) / turn) * turn;
  return std::round(angle * 1e9) / 1e9 + 0.0;
}

}  // namespace freezeframe
