// Fits the lateness of the default class to a gateway's devices, up and down, and says which of
// them are too slow for their class, or belong in a slower one. It also gives each its own.
#pragma once

#include "admin/admin.h"
#include "devices/feed.h"

namespace freezeframe::devices {

class LatenessFit {
 public:
  // The routes that are about to be admitted, each with its class.
  using Coming = std::map<const Route*, std::string_view>;

  // The references must outlive it.
  LatenessFit(const GatewaySettings& settings, Feed& feed, Admin& admin);

  // Looks at the devices, and raises the lateness if one needs that. It goes by a device's first
  // frames, so that few are late, and again by its first second.
  Result<> raise(const Dataset& dataset, const Coming& coming);

  // Tells the directory what the devices needed at the last `raise`, if that has changed. No
  // record waits for it. Gives the time at which to call both again, if there is one.
  Uptime restate();

  // Whether a path that had become quicker is slow again, so that `raise` is due. It takes no lock.
  bool is_outgrown() const;

  // Frames that arrive from then on are stamped after the frontier that its sensors began with.
  Uptime on_time_from() const { return on_time_from_; }

 private:
  enum class Measured { nothing, first_frames, whole };

  struct Path {
    std::string label;
    Measured measured = Measured::nothing;
    std::string sensor_class;  // The quickest of its sensors'. Empty if it has none.
    bool is_wild = false;      // Its clock is, so its records are rejected whatever the lateness.
    bool is_steady = false;    // Its later delays can be compared with its first.
    Duration usual{};          // The median of its first delays.
    Duration greatest{};       // Of those.
    Duration recent{};         // The greatest of the last minute or two.
    Duration advised{};        // By its first second.
    Duration need{};           // That, or less while its path is much quicker.
    bool was_called_slow = false;
    bool is_relay = false;
    bool is_locked = false;
    std::optional<Duration> given;  // By the operator.

    bool sets_lateness() const { return sensor_class == default_class && !is_wild; }
  };

  void look(const Dataset& dataset, const Coming& coming);
  void take(Path& path, const Measurement& measurement, const Dataset& dataset) const;
  static Heard::Lateness lateness_of_device(const Path& path, const Dataset& dataset);
  void report(const Dataset& dataset);
  Duration least_need(const Dataset& dataset) const;

  const GatewaySettings& settings_;
  Feed& feed_;
  Admin& admin_;
  const std::string gateway_;                             // As the directory knows its need.
  std::map<std::uint64_t, Path> paths_;                   // By `Heard::number`.
  std::vector<std::pair<RoutePtr, Duration>> quickened_;  // Each with the delay that is too long.
  bool awaits_a_device_ = false;
  std::optional<Duration> stated_;
  Uptime needed_less_since_ = never;
  Duration needed_then_{};
  Uptime on_time_from_ = long_ago;
};

}  // namespace freezeframe::devices
