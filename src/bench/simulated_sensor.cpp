#include <algorithm>
#include <array>
#include <bit>
#include <limits>

#include "base/bytes.h"
#include "base/fail.h"
#include "bench/bisect.h"
#include "bench/fleet.h"

namespace freezeframe::bench {
namespace {

constexpr Number stretch_length = 512;

constexpr std::size_t pattern_count = 256;
constexpr std::size_t pattern_length = 256;

// A channel is its nominal value with these low bits of the mantissa random: about 3% of noise.
// So values compress 32 / 18 = 1.8 times at best, a little less than real phasors do.
constexpr unsigned noise_bits = 18;
constexpr std::uint32_t noise_mask = (1U << noise_bits) - 1;

struct Quantity {
  const char* name;
  const char* unit;
  float nominal;
};
constexpr auto phases = std::to_array<Quantity>({{"va", "V", 7168},
                                                 {"vb", "V", 7168},
                                                 {"vc", "V", 7168},
                                                 {"ia", "A", 400},
                                                 {"ib", "A", 400},
                                                 {"ic", "A", 400}});

using Circuit = std::array<std::uint8_t, phases.size() * sizeof(float)>;

template <std::size_t channel>
void fill_channel(std::uint64_t noise, std::uint8_t* circuit) {
  constexpr auto nominal = std::bit_cast<std::uint32_t>(phases[channel].nominal);
  const auto bits = static_cast<std::uint32_t>(noise >> channel % 3 * noise_bits);
  store(circuit + channel * sizeof(float), nominal ^ (bits & noise_mask));
}

// Returns the draw for whatever follows.
[[gnu::always_inline]] inline std::uint64_t fill_circuit(std::uint64_t voltages,
                                                         std::uint8_t* circuit) {
  const std::uint64_t currents = mix(voltages);
  fill_channel<0>(voltages, circuit);
  fill_channel<1>(voltages, circuit);
  fill_channel<2>(voltages, circuit);
  fill_channel<3>(currents, circuit);
  fill_channel<4>(currents, circuit);
  fill_channel<5>(currents, circuit);
  return currents + voltages;
}

// The least number whose time is at least `time`.
template <class TimeOf>
Number first_at_or_after(Elapsed time, const TimeOf& time_of) {
  std::uint64_t bound = 1;
  constexpr std::uint64_t bound_max = std::numeric_limits<Number>::max();
  while (bound < bound_max && time_of(static_cast<Number>(bound)) < time) bound *= 2;
  return bisect(Number{0}, static_cast<Number>(std::min(bound, bound_max)),
                [&](Number number) { return time_of(number) >= time; });
}

}  // namespace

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

std::vector<Channel> channels_of(const SensorClass& kind) {
  std::vector<Channel> channels;
  for (std::size_t index = 0; index < kind.channels; ++index) {
    const Quantity& quantity = phases[index % phases.size()];
    const std::size_t circuit = index / phases.size();
    channels.push_back(
        {circuit == 0 ? quantity.name : fmt::format("{}{}", quantity.name, circuit + 1),
         field_of(ChannelType::float32), quantity.unit});
  }
  if (kind.blob > 0) channels.push_back({"blob", field_of(ChannelType::blob, kind.blob)});
  return channels;
}

SimulatedSensor::SimulatedSensor(const SensorClass& kind, std::uint32_t gateway, Dice dice,
                                 const Script* script, std::span<const float> poisson_patterns)
    : kind_(&kind),
      script_(script),
      seed_(dice.bits()),
      offset_(kind.clock_offset.at(dice.uniform())),
      drift_(kind.clock_drift_ppm.at(dice.uniform()) * 1e-6),
      patterns_(kind.timing == Cadence::poisson ? poisson_patterns.data() : nullptr),
      period_ns_(1e9 / kind.rate),
      phase_(kind.timing == Cadence::offset ? dice.uniform() : 0),
      delay_(kind.delay.at(dice.uniform())),
      gateway_(gateway) {}

bool SimulatedSensor::in_step_with(const SimulatedSensor& other) const {
  return kind_ == other.kind_ && script_ == other.script_ && delay_ == other.delay_ &&
         kind_->timing == Cadence::aligned && kind_->jitter.least == kind_->jitter.most &&
         kind_->loss == 0 && kind_->duplicates == 0 && hops_.empty() && other.hops_.empty();
}

double SimulatedSensor::poisson_periods(Number index) const {
  const Number block = index / pattern_length;
  const auto pattern = static_cast<std::size_t>(chance(Chance::pattern, block) * pattern_count);
  return static_cast<double>(block * pattern_length) +
         patterns_[pattern * pattern_length + index % pattern_length];
}

// A search of all the hops, for every record, was a third of a gateway's time in a long run.
std::vector<Hop>::const_iterator SimulatedSensor::hop_at_or_after(Number number) const {
  const std::size_t stretch = number / stretch_length;
  if (stretch >= first_hop_from_.size()) return hops_.end();
  return std::find_if(hops_.begin() + first_hop_from_[stretch], hops_.end(),
                      [number](const Hop& hop) { return hop.number >= number; });
}

Elapsed SimulatedSensor::taken_among_hops(Number number) const {
  const auto next = hop_at_or_after(number);
  if (next != hops_.end() && next->number == number) return next->taken;
  return regular(number - static_cast<Number>(next - hops_.begin()));
}

Number SimulatedSensor::count_before(Elapsed time) const {
  return first_at_or_after(time, [this](Number number) { return taken(number); });
}

std::optional<Duration> SimulatedSensor::echo(Number number) const {
  if (kind_->duplicates == 0 || chance(Chance::duplicate, number) >= kind_->duplicates) return {};
  return Between<Duration>{0ms, kind_->jitter.most + 1ms}.at(chance(Chance::echo, number));
}

void SimulatedSensor::values(Number number, std::uint8_t* into) const {
  std::uint64_t draw = nth(seed_, number);
  std::size_t left = kind_->channels * sizeof(float);
  for (; left >= sizeof(Circuit); left -= sizeof(Circuit), into += sizeof(Circuit)) {
    draw = fill_circuit(draw, into);
  }
  if (left > 0) {
    Circuit part{};
    draw = fill_circuit(draw, part.data());
    into = std::copy_n(part.data(), left, into);
  }
  for (std::size_t done = 0; done < kind_->blob; done += sizeof draw) {
    const std::uint64_t word = nth(draw, done);
    std::memcpy(into + done, &word, std::min(sizeof word, kind_->blob - done));
  }
}

const Hop* SimulatedSensor::hop(Number number) const {
  const auto found = hop_at_or_after(number);
  return found != hops_.end() && found->number == number ? &*found : nullptr;
}

Number SimulatedSensor::add_hop(Hop hop) {
  // Keep clear of the records on either side, so that the sensor's times still strictly rise.
  constexpr Duration clearance = 20ns;
  if (!hops_.empty()) hop.taken = std::max(hop.taken, hops_.back().taken + clearance);
  Number before =
      first_at_or_after(hop.taken - clearance, [this](Number index) { return regular(index); });
  for (; regular(before) < hop.taken + clearance; ++before) hop.taken = regular(before) + clearance;
  hop.number = before + static_cast<Number>(hops_.size());
  first_hop_from_.resize(hop.number / stretch_length + 1, static_cast<Number>(hops_.size()));
  hops_.push_back(hop);
  return hop.number;
}

}  // namespace freezeframe::bench
