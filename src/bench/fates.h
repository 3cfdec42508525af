// What a gateway was told of its records, in runs, as it passes that on to the checker.
#pragma once

#include <vector>

#include "bench/fleet.h"

namespace freezeframe::bench {

// What stamping did to a saved record, in eight bytes: how far its stamp lies above its sensor
// time, and the flags that say why.
class Lift {
 public:
  static constexpr std::uint32_t stamping_flags = flag::corrected | flag::lifted;

  Lift() = default;
  Lift(Duration span, std::uint32_t logical, std::uint32_t flags = flag::lifted)
      : bits_((span.count() << logical_bits | (logical & logical_mask)) << flag_bits |
              (flags & stamping_flags)) {}
  Lift(const Records& records, std::size_t row)
      : Lift(records.stamp[row].time_since_epoch() - records.time[row].time_since_epoch(),
             records.logical[row], records.flags[row]) {}
  explicit Lift(std::int64_t bits) : bits_(bits) {}

  Duration span() const { return Duration{bits_ >> (logical_bits + flag_bits)}; }
  std::uint32_t logical() const { return bits_ >> flag_bits & logical_mask; }
  std::uint32_t flags() const { return bits_ & stamping_flags; }
  std::int64_t bits() const { return bits_; }
  bool operator==(const Lift&) const = default;

 private:
  static constexpr unsigned flag_bits = 2;
  static constexpr unsigned logical_bits = 18;  // Leaves room for spans of two hours.
  static constexpr std::uint32_t logical_mask = (1U << logical_bits) - 1;
  static_assert(stamping_flags >> flag_bits == 0);

  std::int64_t bits_ = 0;
};

// A Verdict, or one of these.
enum class Fate : std::uint8_t {
  saved_and_lifted = 0xFE,  // Plain `saved` means that the stamp is the sensor time.
  lost_on_the_way = 0xFF,
};

constexpr Fate fate_of(Verdict verdict) { return Fate{raw(verdict)}; }

// Each run is one number of some consecutive sensors, so a whole tick is often a single run.
struct Fates {
  std::vector<SensorIndex> first_sensor;
  std::vector<std::uint32_t> sensor_count;
  std::vector<Number> number;
  std::vector<Fate> fate;
  std::vector<std::int64_t> lifts;  // One for each record of the lifted runs.

  void add(SensorIndex sensor, Number of, Fate what, std::uint32_t sensors = 1) {
    if (!fate.empty() && fate.back() == what && number.back() == of &&
        first_sensor.back() + sensor_count.back() == sensor) {
      sensor_count.back() += sensors;
      return;
    }
    first_sensor.push_back(sensor);
    sensor_count.push_back(sensors);
    number.push_back(of);
    fate.push_back(what);
  }

  // Whether the columns agree, as those from another process might not.
  bool well_formed() const {
    if (first_sensor.size() != fate.size() || sensor_count.size() != fate.size() ||
        number.size() != fate.size()) {
      return false;
    }
    std::size_t lifted = 0;
    for (std::size_t run = 0; run < fate.size(); ++run) {
      if (fate[run] > fate_of(Verdict::invalid) && fate[run] < Fate::saved_and_lifted) return false;
      if (fate[run] == Fate::saved_and_lifted) lifted += sensor_count[run];
    }
    return lifted == lifts.size();
  }

  void add_saved(SensorIndex sensor, Number of, Lift lift) {
    if (lift == Lift{}) return add(sensor, of, fate_of(Verdict::saved));
    add(sensor, of, Fate::saved_and_lifted);
    lifts.push_back(lift.bits());
  }
};

}  // namespace freezeframe::bench
