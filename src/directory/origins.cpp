#include "directory/origins.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <unordered_set>

namespace freezeframe::devices {
namespace {

std::string_view value_of(const std::vector<Tag>& tags, std::string_view key) {
  for (const Tag& tag : tags) {
    if (tag.key == key) return tag.value;
  }
  return {};
}

std::string_view stem_of(std::string_view name) { return name.substr(0, name.rfind('~')); }

// Sensors that have ever had one in common are kin: a device, its gateway, and a PMU in it.
using KinMark = std::tuple<std::string_view, std::string_view, std::string_view, std::string_view>;

void add_marks(std::string_view name, const std::vector<Tag>& tags, const Installation& site,
               std::vector<KinMark>& marks) {
  const std::string_view origin = origin_of(tags);
  if (origin.empty()) return;
  const std::string_view gateway = value_of(tags, gateway_tag);
  // A stream's `station` is its own name, which tells it from its simulation. Its `device` is only
  // the revision of its configuration.
  if (is_of_bus(origin)) {
    marks.emplace_back(origin, gateway, "", site.station);
  } else {
    marks.emplace_back(origin, gateway, site.device, site.station);
    marks.emplace_back(origin, gateway, site.device, stem_of(name));
  }
}

// Only those with the station or the name of one of `sensors` are looked at more closely.
std::map<SensorId, std::vector<KinMark>> marks_near(const Dataset& dataset,
                                                    const std::vector<SensorId>& sensors) {
  std::unordered_set<std::string_view> words;
  for (const SensorId id : sensors) {
    const Sensor& sensor = *dataset.find(id);
    if (!origin_of(sensor.tags).empty())
      words.insert({sensor.installation.station, stem_of(sensor.name)});
  }
  std::map<SensorId, std::vector<KinMark>> marks;
  if (words.empty()) return marks;
  std::vector<const Sensor*> near;
  for (const Sensor& sensor : dataset.sensors) {
    if (words.contains(sensor.installation.station) || words.contains(stem_of(sensor.name)))
      near.push_back(&sensor);
  }
  if (std::ranges::includes(sensors, near, {}, {}, &Sensor::id)) return marks;
  for (const Sensor* sensor : near)
    add_marks(sensor->name, sensor->tags, sensor->installation, marks[sensor->id]);
  for (const LabelChange& change : dataset.label_changes) {
    if (const auto own = marks.find(change.sensor); own != marks.end())
      add_marks(change.before.name, change.before.tags, change.before.installation, own->second);
  }
  return marks;
}

// Enough of them to connect all that are kin.
std::multimap<SensorId, SensorId> links_near(const Dataset& dataset,
                                             const std::vector<SensorId>& sensors) {
  std::multimap<SensorId, SensorId> links;
  const auto link = [&](SensorId one, SensorId other) {
    if (one != other) links.insert({{one, other}, {other, one}});
  };
  std::map<KinMark, SensorId> first_with;
  std::map<std::string, SensorId, std::less<>> by_number;
  for (const auto& [id, marks] : marks_near(dataset, sensors)) {
    for (const KinMark& mark : marks) link(id, first_with.try_emplace(mark, id).first->second);
    const auto followed = by_number.find(value_of(dataset.find(id)->tags, follows_tag));
    if (followed != by_number.end()) link(id, followed->second);
    by_number.emplace(std::to_string(raw(id)), id);
  }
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
  if (sensors.size() == dataset.sensors.size()) return sensors;
  const std::multimap<SensorId, SensorId> links = links_near(dataset, sensors);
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
