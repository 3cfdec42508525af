#include "client/lookalikes.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <unordered_set>

#include "base/fail.h"
#include "directory/origins.h"
#include "directory/timing.h"
#include "formats/recording.h"

namespace freezeframe {
namespace {

// A device, its gateway, an IDCODE, and a station or a name.
using PmuMark = std::array<std::string_view, 4>;

using devices::unnumbered;

// A stream's `station` is its own name, which tells it from its simulation. Its `device` is only
// the revision of its configuration.
std::vector<PmuMark> pmu_marks_of(const auto& labels) {
  const std::string_view origin = devices::origin_of(labels.tags);
  if (origin.empty()) return {};
  const std::string_view gateway = formats::tag_in(labels.tags, devices::gateway_tag);
  const Installation& site = labels.installation;
  if (devices::is_of_bus(origin)) return {{origin, gateway, "", site.station}};
  return {{origin, gateway, site.device, site.station},
          {origin, gateway, site.device, unnumbered(labels.name)}};
}

// The sensors of devices that have the station or the name of one of these.
std::vector<SensorId> namesakes_of(const Dataset& dataset, const std::vector<SensorId>& sensors) {
  std::unordered_set<std::string_view> words;
  for (const SensorId id : sensors) {
    const Sensor& sensor = *dataset.find(id);
    if (!devices::origin_of(sensor.tags).empty())
      words.insert({sensor.installation.station, unnumbered(sensor.name)});
  }
  std::vector<SensorId> namesakes;
  if (words.empty()) return namesakes;
  for (const Sensor& sensor : dataset.sensors) {
    if (words.contains(sensor.installation.station) || words.contains(unnumbered(sensor.name)))
      namesakes.push_back(sensor.id);
  }
  return namesakes;
}

ReadOptions brief_read_of(std::vector<SensorId> sensors) {
  return {.sensors = std::move(sensors), .wait = directory::timing::brief_wait, .counts = true};
}

}  // namespace

std::vector<Lookalikes> unsettled_lookalikes(const Dataset& dataset,
                                             const std::vector<SensorId>& sensors) {
  const std::vector<SensorId> near = namesakes_of(dataset, sensors);
  boost::disjoint_sets_with_storage<> alike(near.size());
  std::map<PmuMark, std::size_t> first_with;
  const auto add = [&](SensorId id, const auto& labels) {
    const auto found = std::ranges::lower_bound(near, id);
    if (found == near.end() || *found != id) return;
    const auto place = static_cast<std::size_t>(found - near.begin());
    for (const PmuMark& mark : pmu_marks_of(labels))
      alike.union_set(place, first_with.try_emplace(mark, place).first->second);
  };
  for (const SensorId id : near) add(id, *dataset.find(id));
  for (const LabelChange& change : dataset.label_changes) add(change.sensor, change.before);
  std::map<std::size_t, Lookalikes> sets;
  for (std::size_t place = 0; place < near.size(); ++place)
    sets[alike.find_set(place)].push_back(near[place]);

  const auto is_asked = [&](SensorId id) { return std::ranges::binary_search(sensors, id); };
  std::vector<Lookalikes> unsettled;
  for (auto& [root, set] : sets) {
    const auto follows_a_member = [&, &set = set](SensorId id) {
      const Sensor& sensor = *dataset.find(id);
      return formats::tag_in(sensor.tags, devices::beside_tag).empty() &&
             std::ranges::any_of(set, [&](SensorId other) {
               return other < id && devices::follows(sensor, *dataset.find(other));
             });
    };
    if (!std::all_of(set.begin() + 1, set.end(), follows_a_member) &&
        std::ranges::any_of(set, is_asked))
      unsettled.push_back(std::move(set));
  }
  return unsettled;
}

Result<Instant> stable_for(Reader& reader, std::vector<SensorId> sensors) {
  return reader.stable(brief_read_of(std::move(sensors)));
}

Result<Instant> last_stamp_of(Reader& reader, std::vector<SensorId> sensors, Instant at) {
  const Picture picture = TRY(reader.at(at, brief_read_of(std::move(sensors))));
  Instant last = beginning_of_time;
  for (const Instant stamp : picture.records->stamp) last = std::max(last, stamp);
  return last;
}

}  // namespace freezeframe
