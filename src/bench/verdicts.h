// What a gateway was told of its records, in runs, as it passes that on to the checker.
#pragma once

#include <vector>

#include "bench/fleet.h"

namespace freezeframe::bench {

// How far a saved record's stamp lies above its sensor time, in eight bytes.
class Lift {
 public:
  Lift() = default;
  Lift(Duration span, std::uint32_t logical)
      : bits_(span.count() * logical_limit + logical % logical_limit) {}
  explicit Lift(std::int64_t bits) : bits_(bits) {}

  Duration span() const { return Duration{bits_ >> logical_bits}; }
  std::uint32_t logical() const { return bits_ & (logical_limit - 1); }
  std::int64_t bits() const { return bits_; }
  bool operator==(const Lift&) const = default;

 private:
  static constexpr unsigned logical_bits = 20;  // Leaves room for spans of two hours.
  static constexpr std::int64_t logical_limit = std::int64_t{1} << logical_bits;
  std::int64_t bits_ = 0;
};

// A Verdict, or one of these.
enum class Fate : std::uint8_t {
  saved_and_lifted = 0xFE,  // Plain `saved` means that the stamp is the sensor time.
  lost_on_the_way = 0xFF,
};

constexpr Fate fate_of(Verdict verdict) { return Fate{raw(verdict)}; }

// Each run is one number of some consecutive sensors, so a whole tick is often a single run.
struct Verdicts {
  std::vector<SensorIndex> first_sensor;
  std::vector<std::uint32_t> sensor_count;
  std::vector<Number> number;
  std::vector<Fate> fate;
  std::vector<std::int64_t> lifts;  // One for each record of the lifted runs.

  void add(SensorIndex sensor, Number of, Fate what) {
    if (!fate.empty() && fate.back() == what && number.back() == of &&
        first_sensor.back() + sensor_count.back() == sensor) {
      ++sensor_count.back();
      return;
    }
    first_sensor.push_back(sensor);
    sensor_count.push_back(1);
    number.push_back(of);
    fate.push_back(what);
  }

  void add_saved(SensorIndex sensor, Number of, Lift lift) {
    if (lift == Lift{}) return add(sensor, of, fate_of(Verdict::saved));
    add(sensor, of, Fate::saved_and_lifted);
    lifts.push_back(lift.bits());
  }
};

}  // namespace freezeframe::bench
