#include "directory/origins.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <set>
#include <string>
#include <tuple>

namespace freezeframe::devices {
namespace {

std::string_view value_of(const std::vector<Tag>& tags, std::string_view key) {
  for (const Tag& tag : tags) {
    if (tag.key == key) return tag.value;
  }
  return {};
}

std::vector<SensorId> ids_in(std::string_view list) {
  std::vector<SensorId> ids;
  for (const char* next = list.begin(); next != list.end();) {
    std::uint32_t id = 0;
    const auto [end, error] = std::from_chars(next, list.end(), id);
    if (error != std::errc() || (end != list.end() && *end != ',')) return {};
    ids.push_back(SensorId{id});
    next = end == list.end() ? end : end + 1;
  }
  return ids;
}

// An import copies tags into another dataset, where the id may be that of any sensor.
const Sensor* followed_by(const Sensor& sensor, const Dataset& dataset) {
  const std::vector<SensorId> ids = ids_in(value_of(sensor.tags, follows_tag));
  const Sensor* earlier = ids.size() == 1 && ids[0] < sensor.id ? dataset.find(ids[0]) : nullptr;
  if (earlier == nullptr || origin_of(sensor.tags).empty() || origin_of(earlier->tags).empty())
    return nullptr;
  const auto& [one, other] = std::tie(sensor.installation, earlier->installation);
  return one.station == other.station || one.device == other.device ? earlier : nullptr;
}

// Each is there in both directions.
std::multimap<SensorId, SensorId> links_in(const Dataset& dataset) {
  std::map<SensorId, SensorId> followed;
  std::vector<SensorId> following_none;
  for (const Sensor& sensor : dataset.sensors) {
    if (const Sensor* earlier = followed_by(sensor, dataset)) followed[sensor.id] = earlier->id;
    for (const SensorId other : ids_in(value_of(sensor.tags, beside_tag)))
      following_none.push_back(std::max(sensor.id, other));
  }
  for (const SensorId id : following_none) followed.erase(id);
  std::multimap<SensorId, SensorId> links;
  for (const auto& [later, earlier] : followed) links.insert({{later, earlier}, {earlier, later}});
  return links;
}

}  // namespace

bool is_of_bus(std::string_view label) {
  return label.starts_with("sv://") || label.starts_with("goose://");
}

std::string_view origin_of(const std::vector<Tag>& tags) {
  const std::string_view spare = value_of(tags, spare_origin_tag);
  const std::string_view origin = spare.empty() ? value_of(tags, origin_tag) : spare;
  return origin.starts_with("tcp://") || origin.starts_with("udp://") || is_of_bus(origin) ? origin
                                                                                           : "";
}

bool same_source(const std::vector<Tag>& one, const std::vector<Tag>& other) {
  return origin_of(one) == origin_of(other) &&
         value_of(one, gateway_tag) == value_of(other, gateway_tag);
}

bool follows(const Sensor& sensor, const Sensor& earlier) {
  return value_of(sensor.tags, follows_tag) == std::to_string(raw(earlier.id));
}

bool may_get_kin(const Dataset& dataset, const std::vector<SensorId>& sensors) {
  return std::ranges::any_of(
      sensors, [&](SensorId id) { return !origin_of(dataset.find(id)->tags).empty(); });
}

std::vector<SensorId> with_kin(const Dataset& dataset, std::vector<SensorId> sensors) {
  if (sensors.size() == dataset.sensors.size() || !may_get_kin(dataset, sensors)) return sensors;
  const std::multimap<SensorId, SensorId> links = links_in(dataset);
  if (links.empty()) return sensors;
  std::set<SensorId> reached(sensors.begin(), sensors.end());
  for (std::vector<SensorId> open = sensors; !open.empty();) {
    auto [each, end] = links.equal_range(open.back());
    for (open.pop_back(); each != end; ++each) {
      if (!reached.insert(each->second).second) continue;
      open.push_back(each->second);
      if (!dataset.find(each->second)->retired) sensors.push_back(each->second);
    }
  }
  std::ranges::sort(sensors);
  return sensors;
}

}  // namespace freezeframe::devices
