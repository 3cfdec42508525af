// Judges the last values of whichever gateway had a sensor before, even if that was killed and its
// spool is gone. The sensor's tag names the configuration that they were read by, and it is
// replaced only together with any doubt of them.
#pragma once

#include "admin/admin.h"
#include "devices/feed.h"
#include "devices/sensor_choice.h"
#include "freezeframe/reader.h"

namespace freezeframe::devices {

class ConfigTags {
 public:
  // The references must outlive it.
  ConfigTags(std::string cluster_file, const GatewaySettings& settings,
             const std::set<std::string>& names, Feed& feed, Admin& admin);

  // Call it after each round of admissions. It may block on the cluster.
  void step();

  // Whether the last step failed, and so is to be repeated.
  bool is_behind() const { return is_behind_; }

 private:
  // A device as it was at one moment.
  struct Seen {
    std::string label;
    std::map<SensorId, ConfigTag> sensors;
    Device::Configs configs;
    Instant misread_until;  // By an earlier gateway, at the latest.
  };

  std::vector<Seen> survey();
  void keep_unjudged(const Device& device, Seen& seen);
  Result<> bring_up_to_date();
  Result<> judge(const Seen& device, const Sensor& sensor, std::vector<Tag>& tags);
  Result<Instant> last_stamp(SensorId sensor, Instant by);

  const std::string cluster_file_;
  const GatewaySettings& settings_;
  const std::set<std::string>& names_;
  Feed& feed_;
  Admin& admin_;
  std::unique_ptr<Reader> reader_;  // Most runs never need it.
  // By device. A tag is written only when this changes, so that the two of a pair do not take
  // turns.
  std::map<std::string, std::map<SensorId, ConfigTag>> told_;
  std::map<SensorId, std::uint64_t> left_at_;  // `ScaleWatch::judgements`, as its device left it.
  bool is_behind_ = false;
};

}  // namespace freezeframe::devices
