// The `gateway` command: measures each device, fits the dataset's `lateness` to it, and only then
// takes its records.
#pragma once

#include "admin/admin.h"
#include "devices/feed.h"
#include "freezeframe/gateway.h"

namespace freezeframe::devices {

class DeviceGateway {
 public:
  struct Totals {
    GatewayStatus records;
    std::uint64_t damaged_frames = 0;
    std::uint64_t dropped_frames = 0;  // With no configuration, or no sensor.
  };

  // Starts to listen to the devices.
  static Result<std::unique_ptr<DeviceGateway>> open(const std::string& cluster_file,
                                                     GatewaySettings settings);

  // Call every few milliseconds. It admits devices that have been measured or have changed, and may
  // block on the directory meanwhile. Before `ready`, a device that cannot be admitted is an error;
  // afterwards it is logged and tried again, since the others' records must go on.
  Result<> step();

  // Every device that answered is admitted, and each frame from now on is offered.
  bool ready() const;

  std::size_t devices_admitted() const;
  std::size_t sensors() const { return owners_.size(); }
  Duration lateness() const { return lateness_; }

  Result<Totals> finish();

 private:
  struct Candidate {
    std::size_t device = 0;
    c37::ConfigPtr config;
    Measurement measurement;
  };

  std::vector<Candidate> candidates();
  Result<> admit(const std::vector<Candidate>& candidates);
  Result<> fit_lateness(const Dataset& dataset, const Candidate& candidate);
  SensorSpec sensor_for(const Dataset& dataset, const Candidate& candidate, const c37::Pmu& pmu);
  void log_rejections(const Verdicts& verdicts);

  GatewaySettings settings_;
  std::unique_ptr<Admin> admin_;
  std::unique_ptr<Feed> feed_;

  std::map<std::string, std::size_t> owners_;  // The device of each sensor.
  std::map<std::string, SensorSpec> specs_;    // Of those sensors.
  std::vector<bool> admitted_;                 // By device.
  std::vector<Uptime> retry_at_;               // By device.
  Duration lateness_{};
  Uptime opened_;
  std::optional<Instant> ready_at_;
  std::map<std::pair<SensorId, Verdict>, Uptime> quiet_until_;  // The gateway's thread owns it.

  std::unique_ptr<Gateway> gateway_;  // Last, since its thread uses the rest until it is destroyed.
};

}  // namespace freezeframe::devices
