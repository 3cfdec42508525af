// Turns one device's frames into records on its PMUs' routes, and keeps count of them.
#pragma once

#include "devices/link.h"
#include "devices/measurement.h"
#include "devices/missing_frames.h"
#include "devices/read_plan.h"
#include "devices/route.h"
#include "frontend/doubt_tag.h"

namespace freezeframe::devices {

// The tags that say which device a sensor was last heard from. The second serves where the settings
// give the first a value of their own.
constexpr std::string_view origin_tag = "device";
constexpr std::string_view spare_origin_tag = "heard_from";

// Of the sensor that a PMU had as it was then described. It is stored, so new fields go at the end.
struct MisreadSpan {
  PmuFacts pmu;
  DoubtedSpan span;
};

bool is_same(const SensorSpec& one, const SensorSpec& other);

class Device : public c37::StreamDecoder::Listener {
 public:
  Device(DeviceSettings given, LinkHost& host, Router& router, Duration measuring_time);

  void on_config(const c37::ConfigPtr& config) override;
  void on_data(const c37::Frame& frame, Instant arrival) override;
  void on_unannounced_change(Instant from, Instant to) override;

  // Discards what its present sender has sent, and hears only this host.
  void change_sender(const std::string& host);

  // Of its frames since the last call.
  Pace take_pace();
  void gather_for(Duration span, Duration lateness);

  // Whether its frames are coming, and can be read.
  bool up() const { return frames > 0 && link.trouble().empty(); }
  bool measured() const { return !measuring_; }
  const std::vector<RoutePtr>& routes() const { return routes_; }

  const DeviceSettings settings;
  const std::string label;
  Link link;
  c37::ConfigPtr config;
  Measurement measurement;  // Of its first frames.
  MissingFrames missing;
  RouteLosses losses;
  std::uint64_t frames = 0;
  Instant last_arrival;
  Duration last_delay{};  // Arrival minus the frame's time.
  bool locked = false;    // As every PMU in the last frame said.
  std::string too_slow;   // Why the lateness cannot take its records, with the remedy.
  std::string misread;    // Which of its values may be wrong, by its latest unannounced change.
  std::vector<MisreadSpan> misread_spans;  // Until they are collected.

 private:
  SensorSpec spec_of(const c37::StreamConfig& told, std::size_t place) const;
  PmuFacts describe(std::size_t place) const;
  void doubt_config2(Instant until);
  void find_routes();
  void leave_routes();

  Router& router_;
  std::vector<RoutePtr> routes_;  // One for each PMU.
  bool routed_ = false;           // They are those of `config`.
  c37::ConfigPtr routed_config_;  // The last that they were of.
  Duration measuring_time_;
  bool measuring_ = true;
  Duration least_delay_ = Duration::max();  // Since the last `take_pace`.
  Duration usual_delay_{};                  // Before that.
  Duration gathering_{};
  Duration lateness_{};
};

}  // namespace freezeframe::devices
