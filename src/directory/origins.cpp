#include "directory/origins.h"

#include <algorithm>
#include <boost/algorithm/string/finder.hpp>
#include <boost/algorithm/string/iter_find.hpp>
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

std::vector<std::string> sharers_in(const std::vector<Tag>& tags) {
  std::vector<std::string> sharers;
  const std::string_view list = value_of(tags, sharers_tag);
  if (!list.empty()) boost::iter_split(sharers, list, boost::first_finder(sharers_separator));
  return sharers;
}

bool tells_of_a_device(const std::vector<Tag>& tags) {
  return !origin_of(tags).empty() || std::ranges::any_of(tags, [](const Tag& tag) {
    return tag.key == gateway_tag || tag.key == follows_tag || tag.key == beside_tag;
  });
}

std::vector<SensorId> mentioned_in(const std::vector<Tag>& tags) {
  std::vector<SensorId> ids = ids_in(value_of(tags, follows_tag));
  std::ranges::copy(ids_in(value_of(tags, beside_tag)), std::back_inserter(ids));
  return ids;
}

std::vector<std::string> words_of(const std::string& name, const std::vector<Tag>& tags,
                                  const Installation& installation) {
  if (!tells_of_a_device(tags)) return {};
  std::vector<std::string> words = sharers_in(tags);
  words.push_back(installation.station);
  for (const std::string_view word :
       {unnumbered(name), origin_of(tags), value_of(tags, gateway_tag)}) {
    if (!word.empty()) words.emplace_back(word);
  }
  std::ranges::transform(mentioned_in(tags), std::back_inserter(words), word_for);
  return words;
}

std::string word_for(SensorId mentioned) { return std::to_string(raw(mentioned)) + '#'; }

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
