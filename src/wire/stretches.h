// When sensors reported without a break, and when their gateways were away.
#pragma once

#include <map>

#include "freezeframe/records.h"

namespace freezeframe {

struct Config;

struct Stretch {
  SensorId sensor{};
  Instant first;
  Instant last;
  bool operator==(const Stretch&) const = default;
};

// The `step_max` of a sensor with no rate, whose records all make one stretch.
constexpr Duration any_step = Duration::max();

// Applies from one sensor up to the first of the next run.
struct StepRun {
  SensorId first{};
  Duration step_max{};  // Two records further apart than this have a gap between them.
};
using StepPlan = std::vector<StepRun>;  // By sensor.

Duration step_max_for(const StepPlan& plan, SensorId sensor);

// Joins stamps that are no further apart than the sensor's `step_max`. What is added may come in
// any order, and more than once; it takes least memory in order of time.
class Stretches {
 public:
  // The plan must outlive this.
  explicit Stretches(const StepPlan& plan) : plan_(plan) {}

  void add(const Stretch& stretch);

  // The selected records that are stamped in (after, through]. `sensors` are sorted.
  void add(const Records& records, Instant after, Instant through,
           std::span<const SensorId> sensors);

  std::size_t size() const { return size_; }

  // By sensor, and then by time.
  std::vector<Stretch> take();

 private:
  struct Track {
    Duration step_max{};
    std::vector<Stretch> list;
  };

  Track& track_of(SensorId sensor);
  void add(Track& track, const Stretch& stretch);

  const StepPlan& plan_;
  std::map<SensorId, Track> tracks_;
  std::size_t size_ = 0;
};

}  // namespace freezeframe
