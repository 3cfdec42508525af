#include "devices/sensor_choice.h"

#include <algorithm>

#include "devices/device.h"
#include "formats/c37/capture.h"

namespace freezeframe::devices {
namespace {

bool has_same_id(const SensorSpec& spec, const std::vector<Tag>& tags) {
  return std::ranges::count(tags, spec.tags.front()) > 0;
}

// What makes a PMU the same sensor as another. The rate is part of it, since keys count reports.
bool continues(const SensorSpec& spec, const std::vector<Channel>& channels,
               const std::vector<Tag>& tags, const Timing& timing) {
  return std::ranges::equal(spec.channels, channels, &Channel::agrees_with) &&
         spec.timing.rate == timing.rate && has_same_id(spec, tags);
}

bool continues(const SensorSpec& spec, const Sensor& sensor) {
  return continues(spec, sensor.schema->channels, sensor.tags, sensor.timing);
}

}  // namespace

std::string_view origin_of(const std::vector<Tag>& tags) {
  const auto tag = std::ranges::find(tags, origin_tag, &Tag::key);
  return tag != tags.end() ? std::string_view(tag->value) : std::string_view();
}

SensorChooser::SensorChooser(const Dataset& dataset, const std::vector<DeviceSettings>& devices)
    : dataset_(dataset) {
  for (const DeviceSettings& device : devices) devices_[device.label()] = &device;
  for (std::uint32_t id = 0; id < dataset.sensors.size(); ++id) {
    const Sensor& sensor = *dataset.find(SensorId{id});
    if (std::string device = device_of(sensor); !device.empty())
      by_device_.emplace(std::move(device), &sensor);
  }
}

// Empty unless it was last heard from one of this gateway's devices.
std::string SensorChooser::device_of(const Sensor& sensor) const {
  const std::string_view origin = origin_of(sensor.tags);
  auto device = devices_.find(origin);
  if (device == devices_.end()) device = devices_.find(split_label(origin).first);
  return device != devices_.end() ? device->first : "";
}

void SensorChooser::reserve(const std::string& name, const std::string& device, bool current) {
  Holder& holder = holders_.try_emplace(name, Holder{device}).first->second;
  holder.current = holder.current || current;
}

SensorChooser::Choice SensorChooser::choose(const PmuFacts& pmu, bool regular, bool current) {
  Choice choice = find(pmu);
  if (choice.retired) return choice;
  if (const std::string rival = rival_of(pmu, choice, current); !rival.empty()) {
    choice.refusal = fmt::format(
        "its PMU '{}' has the name, id and channels of one at {}, and is not recorded: {}",
        choice.spec.name, rival,
        rival == pmu.device ? "change one's IDCODE" : "give one of the devices a name");
    return choice;
  }
  // Times are larger numbers than counts, and keys must not fall.
  const auto planned = planned_.find(choice.spec.name);
  choice.spec.timing.rising = regular && (choice.known == nullptr || choice.known->timing.rising) &&
                              (planned == planned_.end() || planned->second.timing.rising);
  planned_[choice.spec.name] = choice.spec;
  reserve(choice.spec.name, pmu.device, current);
  return choice;
}

// Its sensors are STATION, STATION~2 and so on, since one sensor's channels never change.
SensorChooser::Choice SensorChooser::find(const PmuFacts& pmu) const {
  Choice choice{pmu.spec, find_renamed(pmu)};
  if (choice.known != nullptr) {
    choice.spec.name = choice.known->name;
    return choice;
  }
  bool same_retired = false;
  bool last_retired = false;
  for (std::size_t number = 1;; ++number) {
    choice.spec.name = c37::numbered_name(pmu.spec.name, number);
    const auto planned = planned_.find(choice.spec.name);
    if (const Sensor* sensor = dataset_.find(choice.spec.name)) {
      const bool same = continues(pmu.spec, *sensor);
      if (same && !sensor->retired) return {choice.spec, sensor};
      const std::string device = device_of(*sensor);
      same_retired = same_retired || same;
      if (has_same_id(pmu.spec, sensor->tags) && (device.empty() || device == pmu.device))
        last_retired = sensor->retired;
    } else if (planned == planned_.end()) {
      choice.retired = same_retired || last_retired;
      return choice;
    } else if (const SensorSpec& other = planned->second;
               continues(pmu.spec, other.channels, other.tags, other.timing)) {
      return choice;
    }
  }
}

// A name in the settings is the operator's latest word. Otherwise a sensor keeps its PMU under
// whatever name it has been given since.
const Sensor* SensorChooser::find_renamed(const PmuFacts& pmu) const {
  const auto device = devices_.find(pmu.device);
  if (device == devices_.end() || !device->second->name.empty()) return nullptr;
  const Sensor* found = nullptr;
  for (auto [each, end] = by_device_.equal_range(pmu.device); each != end; ++each) {
    const Sensor& sensor = *each->second;
    if (!sensor.retired && sensor.installation.station == pmu.spec.installation.station &&
        continues(pmu.spec, sensor)) {
      found = &sensor;
    }
  }
  return found;
}

// The device that the sensor was last heard from keeps it, whichever answers first this time.
std::string SensorChooser::rival_of(const PmuFacts& pmu, const Choice& choice, bool current) const {
  if (const auto holder = holders_.find(choice.spec.name); holder != holders_.end()) {
    const bool shares = holder->second.device == pmu.device && !(current && holder->second.current);
    return shares ? "" : holder->second.device;
  }
  const auto rival = devices_.find(choice.known != nullptr ? device_of(*choice.known) : "");
  if (rival == devices_.end() || rival->first == pmu.device) return "";
  // Unless that device has been given another name since.
  return choice.spec.name.starts_with(rival->second->name) ? rival->first : "";
}

}  // namespace freezeframe::devices
