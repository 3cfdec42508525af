// What a part of the history holds, in a few bytes for each sensor. A search reads only the parts
// whose outlines say that it may find something there.
#pragma once

#include "history/keys/key_set.h"
#include "log/entry.h"

namespace freezeframe::storage {

// Stored as it is, in a file of the late log.
struct Outline {
  // Of one sensor. Not every key between the two need be there.
  struct Keys {
    Key least;
    Key greatest;
    std::uint32_t child = 0;  // In the outline of an index.
  };

  struct Times {
    SensorId sensor{};
    TimeSpan span;
  };

  std::vector<Keys> keys;    // By sensor.
  std::vector<Times> times;  // By sensor. Only of records that the view with late records shows.

  // The sensors that may have one of these keys here, rising.
  std::vector<SensorId> sensors_with(const KeySet& sought,
                                     std::optional<std::uint32_t> child = {}) const;

  // It then has one span for each of a sensor's sessions, but that the earliest are joined.
  void cover(const Outline& other);

  TimeSpan times_of(SensorId sensor) const;
  std::size_t bytes() const { return keys.size() * sizeof(Keys) + times.size() * sizeof(Times); }
};

// Widens the sensor's span in a list by sensor.
void cover(std::vector<Outline::Times>& times, const Outline::Times& added);

class OutlineBuilder {
 public:
  void add_keys(const Records& records);
  void add_keys(const Streak& streak);
  void add_time(SensorId sensor, Instant time) { cover(times_, {sensor, {time, time}}); }
  Outline finish();

 private:
  struct Sensor {
    SensorId id{};
    std::vector<Outline::Keys> spans;
  };

  std::vector<Outline::Keys>& spans_of(SensorId id);

  std::vector<Sensor> sensors_;  // By id.
  std::size_t last_place_ = 0;
  std::vector<Outline::Times> times_;
};

}  // namespace freezeframe::storage
