// A dataset's sensors, with what their gateways report of each, as a table or as JSON.
#pragma once

#include "wire/directory_messages.h"

namespace freezeframe {

class SensorListing {
 public:
  // `dataset` must outlive this.
  SensorListing(const Dataset& dataset, std::vector<GatewayReport> reports);

  std::string table(std::span<const SensorId> ids) const;

  // Written by hand, since a tree of 400,000 objects would take seconds and gigabytes.
  std::string json(std::span<const SensorId> ids) const;

  // The clocks that gateways have an estimate of.
  const std::map<SensorId, ClockReport>& clocks() const { return clocks_; }

 private:
  const ClockReport* clock_of(SensorId id) const;
  const RejectionReport* rejections_of(SensorId id) const;
  void append_json(std::string& out, const Sensor& sensor) const;

  const Dataset& dataset_;
  std::map<SensorId, ClockReport> clocks_;
  std::map<SensorId, RejectionReport> rejections_;
};

// The sensors that match, and are now in one of these classes; or in any, if none is given.
Result<std::vector<SensorId>> select_in_classes(const Dataset& dataset, const SensorFilter& filter,
                                                const std::vector<std::string>& classes);

}  // namespace freezeframe
