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

  // That catalogue without the tags that tell of gateways and of devices' addresses.
  std::shared_ptr<const Dataset> without_private_tags(const Dataset& dataset) const;

  // The answer may tell of these sensors of that reader's dataset, which are sorted.
  void may_be_shown(std::shared_ptr<Reader> reader, const std::vector<SensorId>& sensors);

  // Fails once one of those has been renamed out of the guest's reach, or if that cannot be known.
  Result<> check_still_covers();

  // A stream sends many parts a second, and its reads bring news of renames by themselves. So for
  // one, the directory is asked only after such news.
  bool is_streaming = false;
  std::vector<std::string> classes;  // That it reads. The groups of others may be down.

  // The one answer to whatever is absent or hidden.
  static tl::unexpected<Error> nothing_matches();

  // Only a mistake in the request is described. Other messages may name gateways and sensors.
  static Error censor(Error error);

 private:
  bool covers(const Sensor& sensor) const;

  std::vector<std::string> globs_;
  std::shared_ptr<Reader> reader_;
  std::vector<SensorId> shown_;
  std::shared_ptr<const Dataset> checked_;
  bool directory_is_silent_ = false;  // It is waited for only once.
};

}  // namespace freezeframe::web
