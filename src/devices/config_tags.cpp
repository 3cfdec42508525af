#include "devices/config_tags.h"

#include "client/lookalikes.h"
#include "client/sensor_marks.h"
#include "devices/timing.h"
#include "formats/recording.h"
#include "reader/choice.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

bool any_vouches(const std::set<ConfigMark>& marks, const ConfigMark& earlier) {
  return std::ranges::any_of(marks,
                             [&](const ConfigMark& mark) { return mark.vouches_for(earlier); });
}

void set_config_tag(std::vector<Tag>& tags, const ConfigTag* value) {
  const auto tag = std::ranges::find(tags, config_tag, &Tag::key);
  if (tag == tags.end()) {
    if (value != nullptr) tags.push_back({std::string(config_tag), value->text()});
  } else if (value == nullptr) {
    tags.erase(tag);
  } else {
    tag->value = value->text();
  }
}

}  // namespace

ConfigTags::ConfigTags(std::string cluster_file, const GatewaySettings& settings,
                       const std::set<std::string>& names, Feed& feed, Admin& admin)
    : cluster_file_(std::move(cluster_file)),
      settings_(settings),
      names_(names),
      feed_(feed),
      admin_(admin) {}

void ConfigTags::step() {
  const Result<> done = bring_up_to_date();
  if (!std::exchange(is_behind_, !done) && !done && !admin_.stale())
    log_event(Level::warning, "sensor_not_updated", {{"why", done.error().message}});
}

// Gives the devices that have something to tell. Until each of its PMUs has had its answer, it is
// not known which sensors a device has left.
std::vector<ConfigTags::Seen> ConfigTags::survey() {
  const Instant now = feed_.now();
  const auto waits = [](const RoutePtr& route) { return route->state == Route::State::waiting; };
  std::vector<Seen> all;
  feed_.visit([&](Feed::State& state) {
    for (const auto& device : state.devices) {
      const std::vector<RoutePtr>& routes = device->routes();
      if (!device->listed) told_.erase(device->label);
      if (routes.empty() || std::ranges::any_of(routes, waits)) continue;
      Seen seen{device->label};
      const std::chrono::seconds unchecked_max = device->unchecked_max();
      for (std::size_t place = 0; place < routes.size(); ++place) {
        if (routes[place]->state == Route::State::admitted)
          seen.sensors[routes[place]->sensor] = {device->configs.present[place], unchecked_max};
      }
      keep_unjudged(*device, seen);
      const auto told = told_.find(seen.label);
      if (told != told_.end() && told->second == seen.sensors) continue;
      seen.configs = device->configs;
      seen.misread_until = settings_.standby ? now + device->other_may_misread_for()
                                             : state.router.retimed(device->configs.first_read_at);
      all.push_back(std::move(seen));
    }
  });
  return all;
}

// A sensor may be left with no change of its device, since it is retired or the device has another
// name. It keeps its tag until a later configuration has judged its last values.
void ConfigTags::keep_unjudged(const Device& device, Seen& seen) {
  const auto told = told_.find(seen.label);
  if (told == told_.end()) return;
  const std::uint64_t judgements = device.scales.judgements();
  for (const auto& [id, tag] : told->second) {
    if (seen.sensors.contains(id) || std::ranges::count(device.configs.present, tag.mark) == 0) {
      left_at_.erase(id);
    } else if (left_at_.try_emplace(id, judgements).first->second == judgements) {
      seen.sensors.emplace(id, tag);
    }
  }
}

Result<> ConfigTags::bring_up_to_date() {
  std::vector<Seen> devices = survey();
  if (devices.empty()) return {};
  if (admin_.stale()) return fail(ErrorCode::unavailable, "the directory does not answer");
  const CatalogPtr catalog = admin_.cached();
  const Dataset& dataset = *TRY(catalog->dataset(settings_.dataset));
  std::multimap<std::string_view, SensorId> own;
  const SensorChooser chooser(dataset, settings_, names_);
  std::vector<const Sensor*> own_sensors = chooser.own_sensors_from("");
  std::ranges::copy(chooser.own_retired_sensors(), std::back_inserter(own_sensors));
  for (const Sensor* sensor : own_sensors) {
    const std::string_view origin = origin_of(sensor->tags);
    own.emplace(origin, sensor->id);
    own.emplace(split_label(origin).first, sensor->id);
  }
  std::vector<SensorSpec> specs;
  std::set<SensorId> done;  // Or written by a device, and so left to that one.
  for (const auto& [label, sensors] : told_) {
    if (std::ranges::count(devices, label, &Seen::label) > 0) continue;
    for (const auto& [id, tag] : sensors) done.insert(id);
  }
  const auto tell = [&](const Seen& device, SensorId id, const ConfigTag* value) -> Result<> {
    const Sensor* sensor = dataset.find(id);
    if (sensor == nullptr || !done.insert(id).second) return {};
    SensorSpec spec{sensor->name, sensor->schema->channels, sensor->tags};
    TRY(judge(device, *sensor, spec.tags));
    set_config_tag(spec.tags, value);
    if (spec.tags != sensor->tags) specs.push_back(std::move(spec));
    return {};
  };
  for (const Seen& device : devices) {
    for (const auto& [id, tag] : device.sensors) TRY(tell(device, id, &tag));
  }
  // A sensor that its device has left loses the tag, since its last values are now judged.
  for (const Seen& device : devices) {
    if (const auto told = told_.find(device.label); told != told_.end()) {
      for (const auto& [id, tag] : told->second) TRY(tell(device, id, nullptr));
    } else {
      for (auto [each, end] = own.equal_range(device.label); each != end; ++each)
        TRY(tell(device, each->second, nullptr));
    }
  }
  TRY(gateway::register_marks(admin_, dataset, std::move(specs)));
  for (Seen& device : devices) told_[device.label] = std::move(device.sensors);
  return {};
}

// `ScaleWatch` judges a change from any configuration that this run has read frames by. It also
// knows, if the spool is kept, whether a PMU's new size shows where the change was.
Result<> ConfigTags::judge(const Seen& device, const Sensor& sensor, std::vector<Tag>& tags) {
  const std::optional<ConfigTag> tag = ConfigTag::parse(formats::tag_in(tags, config_tag));
  const auto told = told_.find(device.label);
  if (!tag || (told != told_.end() && told->second.contains(sensor.id))) return {};
  const Device::Configs& configs = device.configs;
  if ((any_vouches(configs.read_by, tag->mark) &&
       (configs.unread.empty() || any_vouches(configs.unread, tag->mark))) ||
      (!device.sensors.contains(sensor.id) && any_vouches(configs.resumed, tag->mark)))
    return {};
  const Instant last = TRY(last_stamp(sensor.id, device.misread_until));
  const DoubtedSpan span{last == beginning_of_time ? last : last - tag->unchecked_max,
                         device.misread_until};
  add_doubt(tags, span);
  log_event(
      Level::error, "values_in_doubt",
      {{"device", device.label},
       {"from", last == beginning_of_time ? std::string(open_start) : format_instant(span.from)},
       {"to", format_instant(span.to)},
       {"why", "its configuration is not the one that its last gateway read it by"}});
  return {};
}

// An earlier stamp only widens the doubt, so it does not wait for `by` to become stable.
Result<Instant> ConfigTags::last_stamp(SensorId sensor, Instant by) {
  if (!reader_)
    reader_ = TRY(Reader::connect(cluster_file_, settings_.dataset, 1, CatalogUse::minimal));
  const Instant stable = TRY(stable_for(*reader_, {sensor}));
  Result<Instant> last = last_stamp_of(*reader_, {sensor}, std::min(by, stable));
  return reads::is_gone(last) ? beginning_of_time : last;
}

}  // namespace freezeframe::devices
