#include "client/derive/cycle.h"

#include <array>
#include <numbers>
#include <numeric>
#include <span>
#include <utility>

#include "base/check.h"

namespace freezeframe::derive {
namespace {

using namespace std::chrono_literals;
constexpr double full_turn = 2 * std::numbers::pi;

// Times may be rounded. Samples whose rate is off by this share give results that are off by as
// much.
constexpr int length_error_share = 200;

// If a cycle is no whole number of samples, equal weights would leave a ripple of some per cent. So
// the two outer pairs get those that cancel the first and second harmonics. The RMS value and the
// phasor of a sine wave with any offset are then exact.
void correct_ends(std::vector<double>& weights, double size) {
  std::array<std::array<double, 3>, 2>
      sums{};  // By harmonic: of the outer pair, the next, the rest.
  const std::size_t last = weights.size() - 1;
  for (std::size_t i = 0; i <= last; ++i) {
    const double angle =
        full_turn * (static_cast<double>(i) - static_cast<double>(last) / 2) / size;
    const auto part = std::min<std::size_t>({i, last - i, 2});
    sums[0][part] += std::cos(angle);
    sums[1][part] += std::cos(2 * angle);
  }
  const auto& [first, second] = sums;
  const double determinant = first[0] * second[1] - first[1] * second[0];
  weights[0] = weights[last] = (first[1] * second[2] - first[2] * second[1]) / determinant;
  weights[1] = weights[last - 1] = (first[2] * second[0] - first[0] * second[2]) / determinant;
}

// Steps that differ show how far the times jitter, which the ends may do as well.
bool keep_the_rate(std::span<const SensorTime> times, const Cycle& cycle) {
  const Duration excess = std::chrono::abs(times.back() - times.front() - cycle.length) -
                          cycle.length / length_error_share - 1us;
  if (excess <= 0ns) return true;
  Duration shortest = Duration::max();
  Duration longest{};
  for (std::size_t i = 1; i < times.size(); ++i) {
    shortest = std::min(shortest, times[i] - times[i - 1]);
    longest = std::max(longest, times[i] - times[i - 1]);
  }
  return excess <= longest - shortest;
}

}  // namespace

Cycle::Cycle(double rate, double grid_hertz) : hertz(grid_hertz), period(std::llround(1e9 / rate)) {
  constexpr double rounding = 1e-9;
  const double size = rate / hertz;
  CHECK(size >= cycle_size_min && size <= cycle_size_max, "a cycle has a usable number of samples");
  weights.assign(static_cast<std::size_t>(std::ceil(size - rounding)), 1);
  if (static_cast<double>(weights.size()) - size > rounding) correct_ends(weights, size);
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= sum;
  length = Duration(std::llround(1e9 * static_cast<double>(weights.size() - 1) / rate));
}

Value Cycle::turn_at(Instant stamp) const {
  const Duration time = stamp.time_since_epoch();
  double turns = hertz * std::chrono::duration<double>(time % 1s).count();
  if (hertz != std::floor(hertz))
    turns += static_cast<double>(std::fmod(time / 1s * static_cast<long double>(hertz), 1));
  return std::polar(1.0, -full_turn * (turns - std::floor(turns)));
}

Value CycleMean::add(const Cycle& cycle, SensorTime time, Value sample) {
  if (is_missing(sample) ||
      (!times_.empty() &&
       std::chrono::abs(time - times_.back() - cycle.period) > cycle.period / 4)) {
    samples_.clear();
    times_.clear();
  }
  if (is_missing(sample)) return missing;
  const std::ptrdiff_t size = std::ssize(cycle.weights);
  if (std::ssize(samples_) >= size + size / 2) {
    samples_.erase(samples_.begin(), samples_.end() - size);
    times_.erase(times_.begin(), times_.end() - size);
  }
  samples_.push_back(sample);
  times_.push_back(time);
  if (std::ssize(samples_) < size) return missing;
  if (!keep_the_rate(std::span(times_).last(size), cycle)) return missing;
  return std::transform_reduce(cycle.weights.begin(), cycle.weights.end(), samples_.end() - size,
                               Value());
}

}  // namespace freezeframe::derive
