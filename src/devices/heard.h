// What a C37.118 device and a stream of IEC 61850 have in common: routes, and a delay to which the
// dataset's lateness is fitted.
#pragma once

#include "devices/measurement.h"
#include "devices/missing_frames.h"
#include "devices/route.h"
#include "directory/origins.h"

namespace freezeframe::devices {

// Adds the settings' tags, and that one.
void add_tags(SensorSpec& spec, const std::vector<Tag>& tags, std::string origin);

bool is_same(const SensorSpec& one, const SensorSpec& other);

class Heard {
 public:
  explicit Heard(std::string name);

  bool measured() const { return !measuring_; }
  const std::vector<RoutePtr>& routes() const { return routes_; }

  const std::uint64_t number;  // No other of this process has it.
  const std::string label;
  Measurement measurement;  // Of its first frames.
  MissingFrames missing;
  Duration last_delay{};      // Arrival minus the frame's time.
  bool locked = false;        // As all of the last frame said.
  std::string too_slow;       // Why the lateness cannot take its records, with the remedy.
  std::string delays_others;  // Why it belongs in a slower class.
  std::optional<Duration> class_lateness;  // Unless it is in the default class.

 protected:
  std::vector<RoutePtr> routes_;  // One for each of its sensors.
  bool measuring_ = true;
};

}  // namespace freezeframe::devices
