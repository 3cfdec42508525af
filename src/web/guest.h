// A client whose credential is for some sensors only. They are those whose present names match its
// globs. Its reads are made by ids, which are chosen from a catalogue that has no other sensor.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe::web {

class Guest {
 public:
  explicit Guest(std::vector<std::string> globs) : globs_(std::move(globs)) {}

  const std::vector<std::string>& globs() const { return globs_; }

  std::vector<SensorId> sensors_in(const Dataset& dataset) const;

  // Whether it has one in the dataset, and in each of these classes.
  bool has_sensors_in(const Dataset& dataset, const std::vector<std::string>& classes) const;

  // As `Dataset::select`, as if there were no others.
  Result<std::vector<SensorId>> select(const Dataset& dataset, const SensorFilter& filter) const;

  // The options that read what the guest asked for, and by which no expression can see more.
  Result<ReadOptions> narrow(const Dataset& dataset, ReadOptions options) const;

  // For a stream: fails once one of its sensors has been renamed out of the guest's reach.
  Result<> check_still_covers(const std::shared_ptr<const Dataset>& dataset,
                              const ReadOptions& options);

  // The one answer to whatever is absent or hidden.
  static tl::unexpected<Error> nothing_matches();

  // Only a mistake in the request is described. Other messages may name gateways and sensors.
  static Error censor(Error error);

 private:
  bool covers(const Sensor& sensor) const;

  std::vector<std::string> globs_;
  std::shared_ptr<const Dataset> checked_;
};

}  // namespace freezeframe::web
