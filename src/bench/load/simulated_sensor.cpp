#include <algorithm>
#include <array>
#include <limits>

#include "bench/load/bisect.h"
#include "bench/load/fleet.h"

namespace freezeframe::bench {
std::vector<float> make_poisson_patterns(std::uint64_t seed) {
  // Two records of a sensor never share a time, even after rounding.
  constexpr double gap_min = 1e-3;
  Dice dice(seed, Purpose::poisson);
  std::vector<float> patterns;
  for (std::size_t pattern = 0; pattern < pattern_count; ++pattern) {
    std::array<double, pattern_length> draws{};
    for (double& draw : draws) draw = dice.uniform() * pattern_length * (1 - gap_min);
    std::ranges::sort(draws);
    for (std::size_t index = 0; index < pattern_length; ++index) {
      patterns.push_back(static_cast<float>(draws[index] + static_cast<double>(index) * gap_min));
    }
  }
  return patterns;
}

bool SimulatedSensor::in_step_with(const SimulatedSensor& other) const {
  return cohort_ == other.cohort_ && delay_ == other.delay_ && kind().timing == Cadence::aligned &&
         kind().jitter.least == kind().jitter.most && kind().loss == 0 && kind().duplicates == 0 &&
         !has_silence();
}

Number SimulatedSensor::hops_before(Number number) const {
  return static_cast<Number>(std::ranges::lower_bound(hops(), number, {}, &Hop::number) -
                             hops().begin());
}

// The one that holds `number` or, if that is a hop, the one that follows it.
SimulatedSensor::Interval SimulatedSensor::interval_from(Number number) const {
  const std::span<const Hop> all = hops();
  const Number passed = hops_before(number + 1);
  return {passed > 0 ? all[passed - 1].number + 1 : 0,
          passed < all.size() ? all[passed].number : std::numeric_limits<Number>::max(), passed};
}

Elapsed SimulatedSensor::taken_among_hops(Number number) const {
  const Number before = hops_before(number);
  const bool is_hop = before < hops().size() && hops()[before].number == number;
  return is_hop ? hops()[before].taken : regular(number - before);
}

// The search starts from where the nominal rate puts it.
Number SimulatedSensor::regular_before(Elapsed time) const {
  constexpr std::int64_t most = std::numeric_limits<Number>::max();
  const auto reached = [&](std::int64_t index) {
    return regular(static_cast<Number>(index)) >= time;
  };
  const auto periods = static_cast<double>(time.count()) / cohort_->period_ns;
  auto low = static_cast<std::int64_t>(std::clamp<double>(periods, 0, most));
  std::int64_t high = low;
  for (std::int64_t step = 1; low > 0 && reached(low); step *= 2) low -= std::min(step, low);
  for (std::int64_t step = 1; high < most && !reached(high); step *= 2) {
    high = std::min(high + step, most);
  }
  return static_cast<Number>(bisect(low, high, reached));
}

Number SimulatedSensor::count_before(Elapsed time) const {
  const auto later_hop = std::ranges::lower_bound(hops(), time, {}, &Hop::taken);
  return regular_before(time) + static_cast<Number>(later_hop - hops().begin());
}

const Hop* SimulatedSensor::hop(Number number) const {
  const Number before = hops_before(number);
  return before < hops().size() && hops()[before].number == number ? &hops()[before] : nullptr;
}

void SimulatedSensor::set_hops(std::vector<Hop> hops) {
  if (!hops.empty()) hops_ = std::make_unique<std::vector<Hop>>(std::move(hops));
}

Number SimulatedSensor::add_hop(Hop hop) {
  if (!hops_) hops_ = std::make_unique<std::vector<Hop>>();
  std::vector<Hop>& all = *hops_;
  // Keep clear of the records on either side, so that the sensor's times still strictly rise.
  constexpr Duration clearance = 20ns;
  if (!all.empty()) hop.taken = std::max(hop.taken, all.back().taken + clearance);
  Number before = regular_before(hop.taken - clearance);
  for (; regular(before) < hop.taken + clearance; ++before) hop.taken = regular(before) + clearance;
  hop.number = before + static_cast<Number>(all.size());
  all.push_back(hop);
  return hop.number;
}

}  // namespace freezeframe::bench
