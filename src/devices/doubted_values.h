// The spans in which a device's frames may have been read by the wrong scale, or have wrong times.
// They are kept on disk until the catalogue has them, from where readers are told.
// docs/stored-formats.md has the format.
#pragma once

#include <filesystem>
#include <mutex>

#include "devices/feed.h"
#include "devices/sensor_choice.h"

namespace freezeframe::devices {

// Thread-safe.
class DoubtedValues {
 public:
  // Takes up what earlier runs left in `folders`. It writes in the last of them.
  DoubtedValues(const std::vector<std::filesystem::path>& folders, Feed& feed);

  // Writes those that the devices have found since the last call.
  Result<> store();

  // Whether the catalogue may lack any.
  bool any();

  // Call it before the routes that have been seen are given sensors, since that may change the tags
  // by which a sensor is found. Gives the sensors that lack a doubt, as they are to be registered.
  // `is_latest` says that the catalogue would have any sensor that there is.
  std::vector<SensorSpec> lacking_in(const Dataset& dataset, bool is_latest,
                                     const SensorChooser& chooser);

 private:
  struct Pending {
    MisreadSpan misread;
    std::optional<SensorId> sensor;
    Life life{};  // Of the dataset that has that sensor.
  };

  void collect();
  void note_collected_kept();
  void find_sensors(const Dataset& dataset, const SensorChooser& chooser);
  bool awaits_a_sensor(const PmuFacts& pmu);

  Feed& feed_;
  std::vector<std::filesystem::path> paths_;
  std::mutex mutex_;
  std::vector<Pending> pending_;
  bool changed_ = false;  // Since it was written.
};

}  // namespace freezeframe::devices
