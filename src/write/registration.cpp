#include "write/registration.h"

#include <boost/algorithm/string/trim.hpp>
#include <unordered_set>

#include "base/fail.h"
#include "directory/registration.h"

namespace freezeframe {
namespace {

struct Refusals {
  std::unordered_map<std::string, std::string> by_name;
  std::optional<std::string> of_all;  // Such as a limit of the dataset.
};

// One bad sensor fails a whole request, so that is halved until the bad ones stand alone.
Result<> declare(Gateway& gateway, const std::vector<SensorSpec>& specs, Registration& done,
                 Refusals& refused) {
  if (refused.of_all) {
    for (const SensorSpec& spec : specs) refused.by_name.emplace(spec.name, *refused.of_all);
    return {};
  }
  const Result<std::vector<SensorId>> ids = gateway.declare(specs);
  if (ids) {
    for (std::size_t i = 0; i < specs.size(); ++i) done.taken_on.emplace(specs[i].name, (*ids)[i]);
    return {};
  }
  if (ids.error().code != ErrorCode::invalid) return fail(ids.error());
  if (specs.size() == 1) {
    const std::string& why = ids.error().message;
    refused.by_name.emplace(specs[0].name, why);
    if (why.starts_with("dataset ")) refused.of_all = why;
    return {};
  }
  const auto middle = specs.begin() + std::ssize(specs) / 2;
  TRY(declare(gateway, {specs.begin(), middle}, done, refused));
  return declare(gateway, {middle, specs.end()}, done, refused);
}

}  // namespace

Result<SensorSpec> InputLine::spec() const {
  return field ? spec_of(record.sensor, *field->series, field->field) : spec_of(record);
}

Result<> InputLine::pack(const std::vector<Channel>& channels, Bytes& out) const {
  if (!field) return pack_values(record, channels, out);
  if (!fits(field->field, channels)) return fail(misfit(field->field, record.sensor, channels));
  const std::size_t end = out.size() + channels[0].field.size;
  out.insert(out.end(), field->bytes.begin(), field->bytes.end());
  out.resize(end);
  return {};
}

Result<Registration> register_sensors(Gateway& gateway, const std::string& dataset,
                                      const std::string& sensor_class,
                                      const std::vector<InputLine>& lines) {
  // Somebody may just have registered a sensor, with other types than its record would give it.
  std::unordered_set<std::string> names;
  for (const InputLine& line : lines) {
    if (names.insert(line.record.sensor).second) names.insert(boost::trim_copy(line.record.sensor));
  }
  const CatalogPtr catalog = TRY(gateway.fetch_catalog({names.begin(), names.end()}));
  const Dataset& registered = *catalog->find(dataset);
  if (!sensor_class.empty()) TRY(registered.lateness_of_class(sensor_class));
  Registration done;
  std::vector<SensorId> known;
  std::vector<SensorSpec> specs;
  std::unordered_set<std::string_view> listed;
  Bytes scratch;
  for (const InputLine& line : lines) {
    const std::string& name = line.record.sensor;
    if (listed.contains(name)) continue;
    if (const Sensor* sensor = registered.find(name)) {
      if (sensor->retired) {
        done.refused.emplace(line.ticket,
                             directory::facts_after_registering(*sensor, {name}).error().message);
        continue;
      }
      known.push_back(sensor->id);
      done.taken_on.emplace(name, sensor->id);
      listed.insert(name);
      continue;
    }
    if (const std::string bare = boost::trim_copy(name);
        bare != name && (registered.find(bare) != nullptr || listed.contains(bare))) {
      done.refused.emplace(
          line.ticket,
          fmt::format("the name '{}' is that of the sensor '{}' with stray spaces", name, bare));
      continue;
    }
    Result<SensorSpec> spec = line.spec();
    scratch.clear();
    const Result<> fits = spec ? line.pack(spec->channels, scratch) : fail(spec.error());
    if (fits) {
      spec->sensor_class = sensor_class;
      specs.push_back(std::move(*spec));
      listed.insert(name);
    } else {
      done.refused.emplace(line.ticket, fits.error().message);
    }
  }
  if (!known.empty()) TRY(gateway.adopt(known));
  Refusals refused;
  if (!specs.empty()) TRY(declare(gateway, specs, done, refused));
  for (const InputLine& line : lines) {
    const auto why = refused.by_name.find(line.record.sensor);
    if (why != refused.by_name.end()) done.refused.emplace(line.ticket, why->second);
  }
  return done;
}

}  // namespace freezeframe
