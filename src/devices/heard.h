// What a C37.118 device and a stream of IEC 61850 have in common: routes, and a delay to which the
// dataset's lateness is fitted.
#pragma once

#include "devices/absence.h"
#include "devices/measurement.h"
#include "devices/missing_frames.h"
#include "devices/route.h"
#include "devices/settings.h"
#include "directory/origins.h"

namespace freezeframe::devices {

// Adds the settings' tags, and that one.
void add_tags(SensorSpec& spec, const std::vector<Tag>& tags, std::string origin);

bool is_same(const SensorSpec& one, const SensorSpec& other);

class Heard {
 public:
  Heard(std::string name, Router& router);
  virtual ~Heard() = default;

  virtual const Waits& waits() const = 0;

  // It reports only changes, and is on the station's own network.
  virtual bool is_relay() const { return false; }

  // `own` is empty if it has that of its class. `path` is as in `Absence::Limits`.
  void set_lateness(std::optional<Duration> own, Duration path);
  std::optional<Duration> own_lateness() const { return own_lateness_; }
  bool is_away() const { return absence_.is_away(); }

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
  void note_frame() {
    if (absence_.on_heard()) [[unlikely]]
      tell();
  }

  // `period` is zero if it has no rate.
  void note_read(Instant through, Duration period, bool is_disconnected);
  Absence::Limits limits_for(Duration period) const;

  // Call it whenever its routes, or what is expected of them, may have changed.
  void tell();

  Router& router_;
  Absence absence_;
  std::optional<SensorTime> in_order_from_;
  std::vector<RoutePtr> routes_;  // One for each of its sensors.
  bool measuring_ = true;

 private:
  std::optional<Duration> own_lateness_;
  Duration path_{};
  bool was_away_ = false;  // As last logged.
};

}  // namespace freezeframe::devices
