#include "import/namesakes.h"

#include <algorithm>
#include <map>

#include "admin/admin.h"
#include "formats/csv/printed.h"
#include "text/channel_columns.h"

namespace freezeframe {
namespace {

// Whether a table of one could pass for the other's, and then whether it would mean the same.
enum class Likeness { none, misleading, same };

Likeness likeness_of(const Sensor& one, const Sensor& other) {
  bool share_any = false;
  bool agree = true;
  std::map<std::string_view, const Channel*> others;
  for (const Channel& channel : other.schema->channels) others[channel.name] = &channel;
  for (const Channel& own : one.schema->channels) {
    const Channel* its = others[own.name];
    if (its == nullptr || unit_label(its->in_units()) != unit_label(own.in_units())) continue;
    share_any = true;
    // COMTRADE writes 1:1 for none.
    agree = agree &&
            its->transformer.value_or(Transformer()) == own.transformer.value_or(Transformer());
  }
  return !share_any ? Likeness::none : agree ? Likeness::same : Likeness::misleading;
}

// A table does not say which dataset it came from, and many archives have a sensor named "event".
std::vector<Sensor> beyond_doubt(const std::vector<Sensor>& all) {
  std::vector<Sensor> kept;
  for (const Sensor& one : all) {
    const auto is_alike = [&](const Sensor& each) {
      return each.schema->channels == one.schema->channels;
    };
    if (std::ranges::any_of(kept, is_alike)) continue;
    Sensor sure = one;
    bool misleads = false;
    for (const Sensor& other : all) {
      const Likeness likeness =
          misleads || &other == &one ? Likeness::none : likeness_of(one, other);
      if (likeness == Likeness::none) continue;
      misleads = misleads || likeness == Likeness::misleading;
      if (Installation site = one.installation;
          !formats::merge_installation(site, other.installation)) {
        const double hertz = sure.installation.nominal_hertz;
        sure.installation = {.nominal_hertz =
                                 hertz == other.installation.nominal_hertz ? hertz : 0};
        sure.tags.clear();
      }
      if (other.recordings != one.recordings) sure.recordings.clear();
      if (other.timing.rate != one.timing.rate) sure.timing.rate = 0;
    }
    if (!misleads) kept.push_back(std::move(sure));
  }
  return kept;
}

}  // namespace

formats::Namesakes namesakes_in(const std::string& cluster_file, const std::string& target) {
  return [cluster_file, target, catalog = std::make_shared<CatalogPtr>()](const std::string& name) {
    std::vector<Sensor> sensors;
    if (!*catalog) {
      // If the directory cannot be reached, the import itself will say so.
      const auto admin = Admin::connect(cluster_file, Role::writer);
      if (admin) *catalog = (*admin)->catalog(Admin::default_patience).value_or(nullptr);
      if (!*catalog) return sensors;
    }
    std::vector<Sensor> others;
    for (const bool archive : {false, true}) {
      for (const auto& [dataset_name, dataset] : (*catalog)->datasets) {
        const Sensor* sensor = dataset.archive == archive ? dataset.find(name) : nullptr;
        if (sensor != nullptr) (dataset_name == target ? sensors : others).push_back(*sensor);
      }
    }
    std::ranges::move(beyond_doubt(others), std::back_inserter(sensors));
    return sensors;
  };
}

void adopt_namesake(formats::Recording& recording, const formats::Namesakes& namesakes) {
  const std::vector<Channel> given = recording.sensor.channels;
  const std::vector<Sensor> all = namesakes(recording.sensor.name);
  for (const Sensor& known : all) {
    std::vector<Channel> channels;
    for (const Channel& channel : known.schema->channels) {
      const auto own = std::ranges::find(given, channel.name, &Channel::name);
      if (own == given.end() || (!own->unit.empty() && own->unit != unit_label(channel.in_units())))
        continue;
      channels.push_back(channel.scaling.of_a_file ? channel.in_units() : channel);
      recording.sensor.channels[own - given.begin()].unit = channel.unit;
    }
    if (fit(recording, channels)) {
      formats::take_facts(recording.sensor, known);
      return formats::widen_bad_data(recording, all);
    }
    recording.sensor.channels = given;
  }
  formats::widen_bad_data(recording, {});
}

}  // namespace freezeframe
