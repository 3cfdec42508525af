#include "import/namesakes.h"

#include <algorithm>

#include "admin/admin.h"
#include "text/channel_columns.h"

namespace freezeframe {

formats::Namesakes namesakes_in(const std::string& cluster_file, const std::string& target) {
  return [cluster_file, target, catalog = std::make_shared<CatalogPtr>()](const std::string& name) {
    std::vector<Sensor> sensors;
    if (!*catalog) {
      // If the directory cannot be reached, the import itself will say so.
      const auto admin = Admin::connect(cluster_file, Role::writer);
      if (admin) *catalog = (*admin)->catalog(Admin::default_patience).value_or(nullptr);
      if (!*catalog) return sensors;
    }
    for (const int rank : {0, 1, 2}) {
      for (const auto& [dataset_name, dataset] : (*catalog)->datasets) {
        if (rank != (dataset_name == target ? 0 : dataset.archive ? 2 : 1)) continue;
        if (const Sensor* sensor = dataset.find(name)) sensors.push_back(*sensor);
      }
    }
    return sensors;
  };
}

void adopt_namesake(formats::Recording& recording, const formats::Namesakes& namesakes) {
  const std::vector<Channel> given = recording.sensor.channels;
  for (const Sensor& known : namesakes(recording.sensor.name)) {
    std::vector<Channel> channels;
    for (const Channel& channel : known.schema->channels) {
      const auto own = std::ranges::find(given, channel.name, &Channel::name);
      if (own == given.end() || (!own->unit.empty() && own->unit != unit_label(channel.in_units())))
        continue;
      channels.push_back(channel.scaling.of_a_file ? channel.in_units() : channel);
      recording.sensor.channels[own - given.begin()].unit = channel.unit;
    }
    if (fit(recording, channels)) return formats::take_facts(recording.sensor, known);
    recording.sensor.channels = given;
  }
}

}  // namespace freezeframe
