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

  // It reports only changes, so nothing shows how long the next will take.
  virtual bool is_relay() const { return false; }

  struct Lateness {
    std::optional<Duration> own;  // Empty if it has that of its class.
    Duration of_class{};
    bool is_the_operators = false;  // Then no frame that comes within it is ever given up.
    Duration path{};                // As in `Absence::Limits`.

    Duration in_force() const { return std::min(own.value_or(of_class), of_class); }
  };

  void set_lateness(const Lateness& lateness);
  const Lateness& lateness() const { return lateness_; }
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
  Lateness lateness_;
  bool was_away_ = false;  // As last logged.
};

}  // namespace freezeframe::devices
