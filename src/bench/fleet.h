// The simulated sensors. Everything about a record is a cheap pure function of the seed, the sensor
// and the record's number, so that the checker need not remember what was sent.
#pragma once

#include <deque>

#include "bench/dice.h"
#include "bench/scenario.h"
#include "bench/script.h"
#include "freezeframe/catalog.h"

namespace freezeframe::bench {

using SensorIndex = std::uint32_t;  // A sensor's place in the fleet, which is not its id.
using Number = std::uint32_t;       // A record's place among its sensor's, from 0: its `seq`.

// A record that a causal chain adds between a sensor's regular ones.
struct Hop {
  Elapsed taken{};
  Number number = 0;
  SensorIndex cause_sensor = 0;
  Number cause_number = 0;
  bool has_cause = false;
  bool has_effect = false;
};

class alignas(64) SimulatedSensor {
 public:
  SimulatedSensor(const SensorClass& kind, std::uint32_t gateway, Dice dice, const Script* script,
                  std::span<const float> poisson_patterns);

  const SensorClass& kind() const { return *kind_; }
  std::uint32_t gateway() const { return gateway_; }
  Duration delay() const { return delay_; }
  bool always_locked() const { return kind_->locked && script_ == nullptr; }
  bool times_rise() const { return script_ == nullptr || !script_->clock_steps_back(); }

  void prefetch() const {
    __builtin_prefetch(&kind_);
    __builtin_prefetch(&gateway_);
  }

  // Whether each record of the two is taken, and arrives, at the same time and exactly once.
  bool in_step_with(const SimulatedSensor& other) const;

  // When the record is taken, in true time. It rises with `number`.
  Elapsed taken(Number number) const {
    return hops_.empty() ? regular(number) : taken_among_hops(number);
  }

  // How many records are taken before `time`.
  Number count_before(Elapsed time) const;

  // What the sensor's clock shows at `time`, and what it says of that clock.
  Elapsed clock_at(Elapsed time) const {
    const Duration drifted{static_cast<std::int64_t>(static_cast<double>(time.count()) * drift_)};
    return time + offset_ + drifted + (script_ != nullptr ? script_->clock_error(time) : 0ns);
  }
  bool locked_at(Elapsed time) const {
    return kind_->locked && (script_ == nullptr || !script_->unlocked(time));
  }

  std::uint32_t flags_at(Elapsed time) const { return locked_at(time) ? 0 : flag::unlocked; }

  // When the record reaches its gateway, given when it was taken.
  Elapsed arrival(Number number, Elapsed time) const {
    const Between<Duration>& jitter = kind_->jitter;
    return release(time + delay_ +
                   (jitter.most == 0ns ? 0ns : jitter.at(chance(Chance::jitter, number))));
  }
  Elapsed earliest_arrival(Elapsed time) const {
    return release(time + delay_ + kind_->jitter.least);
  }

  // The latest that a record taken before `time` can arrive, unless it is held.
  Elapsed latest_arrival(Elapsed time) const { return time + delay_ + kind_->jitter.most; }

  // A hop is never lost: its token comes from the gateway that took it.
  bool lost(Number number) const {
    return kind_->loss > 0 && chance(Chance::loss, number) < kind_->loss && hop(number) == nullptr;
  }

  // How long after the record a second copy arrives, if one does.
  std::optional<Duration> echo(Number number) const;

  // Fills `kind().values_size()` bytes.
  void values(Number number, std::uint8_t* into) const;

  std::span<const Hop> hops() const { return hops_; }
  const Hop* hop(Number number) const;

  // Hops are added in order of time. Returns the new one's number.
  Number add_hop(Hop hop);

 private:
  enum class Chance : std::uint8_t { jitter = 1, loss, duplicate, echo, pattern };

  double chance(Chance of, Number number) const {
    return fraction(nth(seed_ + static_cast<std::uint64_t>(of), number));
  }

  Elapsed release(Elapsed time) const { return script_ != nullptr ? script_->release(time) : time; }
  Elapsed regular(Number index) const {
    const double periods = patterns_ != nullptr ? poisson_periods(index) : index + phase_;
    const Elapsed time{static_cast<std::int64_t>(periods * period_ns_)};
    return script_ != nullptr ? script_->hurry(time) : time;
  }
  double poisson_periods(Number index) const;
  std::vector<Hop>::const_iterator hop_at_or_after(Number number) const;
  Elapsed taken_among_hops(Number number) const;

  // All that a record's contents need is in the first cache line.
  const SensorClass* kind_;
  const Script* script_;  // Null if no event aims at this sensor.
  std::uint64_t seed_;
  Duration offset_;
  double drift_;
  std::vector<Hop> hops_;
  std::vector<Number> first_hop_from_;  // An index of `hops_`, for each stretch of numbers.
  const float* patterns_;               // Null unless its timing is Poisson.
  double period_ns_;
  double phase_;
  Duration delay_;
  std::uint32_t gateway_;
};

// Immutable, so any thread may use it. Sensors are in order of class, then of name.
class Fleet {
 public:
  explicit Fleet(Scenario scenario);
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;

  const Scenario& scenario() const { return scenario_; }
  SensorIndex size() const { return static_cast<SensorIndex>(sensors_.size()); }
  const SimulatedSensor& operator[](SensorIndex index) const { return sensors_[index]; }
  const std::string& name(SensorIndex index) const { return names_[index]; }

  std::vector<SensorIndex> matching(const std::string& glob) const;

  // Gateways that the skew leaves with no sensor do not count.
  std::uint32_t gateways() const { return static_cast<std::uint32_t>(by_gateway_.size()); }
  const std::vector<SensorIndex>& sensors_of(std::uint32_t gateway) const {
    return by_gateway_[gateway];
  }

  // Fails if a glob of the scenario matches no sensor.
  Result<> check_globs() const;

 private:
  std::vector<std::uint32_t> deal_to_gateways();
  std::vector<const Script*> write_scripts();
  void add_chains();

  Scenario scenario_;
  std::vector<float> poisson_patterns_;
  std::vector<std::string> names_;
  std::deque<Script> scripts_;
  std::vector<SimulatedSensor> sensors_;
  std::vector<std::vector<SensorIndex>> by_gateway_;
};

std::vector<Channel> channels_of(const SensorClass& kind);

// Poisson times with constant-time access: a sensor's records come in blocks, and each block takes
// its times from one of these patterns of sorted uniform draws.
std::vector<float> make_poisson_patterns(std::uint64_t seed);

}  // namespace freezeframe::bench
