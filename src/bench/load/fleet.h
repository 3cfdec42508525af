// The simulated sensors. Everything about a record is a cheap pure function of the seed, the sensor
// and the record's number, so that the checker need not remember what was sent.
#pragma once

#include <bit>
#include <deque>
#include <memory>

#include "bench/load/random.h"
#include "bench/load/scenario.h"
#include "bench/load/script.h"
#include "bench/load/values.h"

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

constexpr std::size_t pattern_count = 256;  // See `make_poisson_patterns`.
constexpr std::size_t pattern_length = 256;

// What a path does to a record. That follows from the record's draw, as its values do.
class Hazards {
 public:
  explicit Hazards(const SensorClass& kind)
      : least_(kind.jitter.least),
        span_((kind.jitter.most - kind.jitter.least).count()),
        lost_below_(bound_for(kind.loss)),
        repeated_from_(bound_for(kind.loss * (1 - kind.duplicates))),
        sound_from_(bound_for(kind.loss + kind.duplicates * (1 - kind.loss))) {}

  Duration jitter(std::uint64_t draw) const {
    return least_ + Duration{static_cast<std::int64_t>(__uint128_t{draw} * span_ >> 64)};
  }

  // The two overlap by just as much as makes them independent.
  bool loses(std::uint64_t draw) const { return luck(draw) < lost_below_; }
  bool repeats(std::uint64_t draw) const { return luck(draw) >= repeated_from_ && !is_sound(draw); }
  bool is_sound(std::uint64_t draw) const { return luck(draw) >= sound_from_; }

 private:
  static std::uint64_t luck(std::uint64_t draw) { return std::rotl(draw, 32); }
  static std::uint64_t bound_for(double chance) {
    return chance < 1 ? static_cast<std::uint64_t>(chance * 0x1p64) : UINT64_MAX;
  }

  Duration least_;
  std::uint64_t span_;
  std::uint64_t lost_below_;
  std::uint64_t repeated_from_;
  std::uint64_t sound_from_;
};

// What the sensors of one class, at which the same events aim, have in common.
struct Cohort {
  const SensorClass& kind;
  const Script* script;  // Null if no event aims at them.
  std::span<const float> poisson_patterns;
  std::uint64_t scenario_seed = 0;
  double period_ns = 1e9 / kind.rate;
  Hazards hazards{kind};

  Elapsed after(double periods) const {
    return Elapsed{static_cast<std::int64_t>(periods * period_ns)};
  }
};

class alignas(64) SimulatedSensor {
 public:
  SimulatedSensor(const Cohort& cohort, SensorIndex index, std::uint32_t gateway = 0)
      : cohort_(&cohort), gateway_(gateway) {
    Dice dice(cohort.scenario_seed, Purpose::sensors, index);
    seed_ = dice.bits();
    offset_ = kind().clock_offset.at(dice.uniform());
    drift_ = kind().clock_drift_ppm.at(dice.uniform()) * 1e-6;
    phase_ = kind().timing == Cadence::offset ? dice.uniform() : 0;
    delay_ = kind().delay.at(dice.uniform());
  }

  const Cohort& cohort() const { return *cohort_; }
  const SensorClass& kind() const { return cohort_->kind; }
  std::uint32_t gateway() const { return gateway_; }
  std::uint64_t seed() const { return seed_; }
  double phase() const { return phase_; }
  Duration delay() const { return delay_; }
  bool always_locked() const { return kind().locked && script() == nullptr; }
  bool is_scripted() const { return script() != nullptr; }
  bool has_silence() const { return script() != nullptr && script()->has_silence(); }
  bool times_rise() const { return script() == nullptr || !script()->clock_steps_back(); }
  bool evenly_spaced() const {
    return kind().timing != Cadence::poisson && hops_ == nullptr && script() == nullptr;
  }

  // Whether each regular record of the two is taken, and arrives, at the same time and just once.
  bool in_step_with(const SimulatedSensor& other) const;

  // When the record is taken, in true time. It rises with `number`.
  Elapsed taken(Number number) const { return hops_ ? taken_among_hops(number) : regular(number); }

  // The records between two hops. Whoever asks about the same sensor again and again keeps one,
  // since finding it is a search that misses the cache.
  struct Interval {
    Number first = 0;
    Number end = 0;
    Number hops_before = 0;
  };
  Elapsed taken(Number number, Interval& last) const {
    if (number < last.first || number >= last.end) last = interval_from(number);
    return number < last.first ? taken(number) : regular(number - last.hops_before);
  }

  // The same, of the records that are not hops.
  Elapsed regular(Number index) const {
    const bool poisson = kind().timing == Cadence::poisson;
    const double periods = poisson ? poisson_periods(index) : index + phase_;
    const Elapsed time = cohort_->after(periods);
    return script() != nullptr ? script()->hurry(time) : time;
  }

  // How many records are taken before `time`: all, or those that are not hops.
  Number count_before(Elapsed time) const;
  Number regular_before(Elapsed time) const;

  // What the sensor's clock shows at `time`, and what it says of that clock.
  Elapsed clock_at(Elapsed time) const {
    const auto drift = static_cast<std::int64_t>(static_cast<double>(time.count()) * drift_);
    return time + offset_ + Duration{drift} + clock_error(time);
  }
  Duration clock_error(Elapsed time) const {
    return script() != nullptr ? script()->clock_error(time) : 0ns;
  }
  bool locked_at(Elapsed time) const {
    return kind().locked && (script() == nullptr || !script()->unlocked(time));
  }

  std::uint32_t flags_at(Elapsed time) const { return locked_at(time) ? 0 : flag::unlocked; }

  // When the record reaches its gateway, given when it was taken.
  Elapsed arrival(Number number, Elapsed time) const {
    return release(time + delay_ + cohort_->hazards.jitter(draw(number)));
  }
  Elapsed earliest_arrival(Elapsed time) const {
    return release(time + delay_ + kind().jitter.least);
  }

  // The latest that a record taken before `time` can arrive, unless it is held.
  Elapsed latest_arrival(Elapsed time) const { return time + delay_ + kind().jitter.most; }

  // Unless it is a hop, whose token comes from the gateway that took it.
  bool lost(Number number) const { return cohort_->hazards.loses(draw(number)); }

  // Whether a second copy arrives, and how long after the first.
  bool repeated(Number number) const { return cohort_->hazards.repeats(draw(number)); }
  Duration echo(Number number) const {
    return Between<Duration>{0ms, kind().jitter.most + 1ms}.at(chance(Chance::echo, number));
  }

  // The values and the path of a record follow from its class and this.
  std::uint64_t draw(Number number) const { return nth(seed_, number); }

  // Fills `kind().values_size()` bytes.
  void values(Number number, std::uint8_t* into) const { fill_values(kind(), draw(number), into); }

  std::span<const Hop> hops() const { return hops_ ? *hops_ : std::span<const Hop>(); }
  const Hop* hop(Number number) const;

  // Hops are added in order of time. Returns the new one's number.
  Number add_hop(Hop hop);
  void set_hops(std::vector<Hop> hops);

 private:
  enum class Chance : std::uint8_t { echo = 4, pattern };

  double chance(Chance of, Number number) const {
    return fraction(nth(seed_ + static_cast<std::uint64_t>(of), number));
  }

  const Script* script() const { return cohort_->script; }
  Elapsed release(Elapsed time) const {
    return script() != nullptr ? script()->release(time) : time;
  }
  double poisson_periods(Number index) const {
    const Number block = index / pattern_length;
    const auto pattern = static_cast<std::size_t>(chance(Chance::pattern, block) * pattern_count);
    return static_cast<double>(block * pattern_length) +
           cohort_->poisson_patterns[pattern * pattern_length + index % pattern_length];
  }
  Interval interval_from(Number number) const;
  Number hops_before(Number number) const;
  Elapsed taken_among_hops(Number number) const;

  const Cohort* cohort_;
  std::uint64_t seed_;
  Duration offset_;
  double drift_;
  double phase_;
  Duration delay_;
  std::unique_ptr<std::vector<Hop>> hops_;  // Null if it has none.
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

  // Planning an hour's chains takes many seconds, which a restarted gateway does not have. So it
  // makes its fleet with no chains, and is given the hops of each of its own sensors.
  std::vector<std::vector<Hop>> hops_of(std::uint32_t gateway) const;
  void set_hops_of(std::uint32_t gateway, std::vector<std::vector<Hop>> hops);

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
  std::deque<Cohort> cohorts_;
  std::vector<SimulatedSensor> sensors_;
  std::vector<std::vector<SensorIndex>> by_gateway_;
};

// Poisson times with constant-time access: a sensor's records come in blocks, and each block takes
// its times from one of these patterns of sorted uniform draws.
std::vector<float> make_poisson_patterns(std::uint64_t seed);

}  // namespace freezeframe::bench
