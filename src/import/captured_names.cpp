#include "import/captured_names.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/fail.h"
#include "devices/sensor_choice.h"
#include "formats/c37/capture.h"
#include "formats/c37/data.h"
#include "formats/c37/sources.h"
#include "formats/characters.h"

namespace freezeframe {
namespace {

using formats::differ_in;
using formats::Recording;
using formats::tag_in;
using formats::c37::host_tag;
using formats::c37::port_tag;

std::string_view host_of(const SensorSpec& sensor) { return tag_in(sensor.tags, host_tag); }

bool is_a_gateways(const SensorSpec& sensor) { return !devices::origin_of(sensor.tags).empty(); }
bool is_of_a_pmu(const SensorSpec& sensor) { return !tag_in(sensor.tags, "idcode").empty(); }
bool is_of_a_bus(const SensorSpec& sensor) { return !tag_in(sensor.tags, "conf_rev").empty(); }

// Whatever its configuration.
bool may_be_one_device(const SensorSpec& known, const Recording& given) {
  const auto fits = [&](const std::vector<Tag>& tags) {
    return !differ_in({host_tag, port_tag, "idcode", "sender", "appid", "destination"}, known.tags,
                      tags);
  };
  return fits(given.sensor.tags) || std::ranges::any_of(given.capture.copies, fits);
}

// A gateway that has seen a CFG-2 would have tagged its sensor if the CFG-3 disagreed.
bool has_scales_of(Recording known, const Recording& given) {
  if (!is_of_a_pmu(known.sensor)) return true;
  if (is_a_gateways(known.sensor) && known.capture.factors.empty())
    known.capture.factors = given.capture.factors;
  return formats::c37::are_scaled_alike(known, given);
}

// A device goes on in another sensor at any change of its channels. Other sensors may hold the same
// values in other types.
bool has_channels_of(const SensorSpec& known, const SensorSpec& given) {
  if (is_a_gateways(known) || is_of_a_bus(known))
    return std::ranges::equal(known.channels, given.channels, &Channel::agrees_with);
  Recording empty{given};
  return fit(empty, known.channels).has_value();
}

tl::unexpected<Error> fail_for_scales(const Recording& given, const std::string& name) {
  return fail(ErrorCode::invalid,
              "{}: a CFG-3 scales only one of its PMU '{}' and the sensor '{}', so their values "
              "do not agree. Add a capture of that frame with `mergecap -a`, or give --sensor a "
              "new name",
              given.origin, given.sensor.installation.station, name);
}

bool has_prefix(const formats::Recording& recording) {
  return recording.station.ends_with("/" + recording.sensor.installation.station);
}

// Whether a gateway writes it, from a source of that name. A CFG-2 cuts a name short.
bool is_from_station(const Sensor& sensor, const SensorSpec& given) {
  constexpr std::size_t cut_size = 16;
  const std::string_view own = sensor.installation.station;
  const std::string& name = given.installation.station;
  return (own == name || (is_of_a_pmu(given) && formats::trim(own.substr(0, cut_size)) == name)) &&
         !devices::origin_of(sensor.tags).empty();
}

}  // namespace

std::optional<Recording> CapturedNames::find(const std::string& name) const {
  if (const auto planned = planned_.find(name); planned != planned_.end()) return planned->second;
  const Sensor* sensor = dataset_ != nullptr ? dataset_->find(name) : nullptr;
  if (sensor == nullptr) return std::nullopt;
  SensorSpec spec{name, sensor->schema->channels};
  formats::take_facts(spec, *sensor);
  if (const std::string host = devices::numeric_host_of(sensor->tags); !host.empty())
    spec.tags.push_back({std::string(host_tag), host});
  return Recording{.sensor = std::move(spec),
                   .capture = {std::string(tag_in(sensor->tags, formats::c37::factors_tag))}};
}

// The one rule for whether a source goes on in a sensor, which must exist.
CapturedNames::Match CapturedNames::match(const std::string& name, const Recording& given) const {
  const Recording found = *find(name);
  const SensorSpec& known = found.sensor;
  const std::string& id = known.installation.device;
  const bool rate_counts =
      is_a_gateways(known) ||
      (!any_rate_ && (is_of_a_pmu(known) || is_of_a_bus(known)) && known.timing.rate > 0);
  if (!may_be_one_device(known, given) || (!id.empty() && id != given.sensor.installation.device) ||
      !has_channels_of(known, given.sensor) || !has_scales_of(found, given) ||
      (rate_counts && known.timing.rate != given.sensor.timing.rate))
    return Match::none;
  const bool is_a_copy = differ_in({"sender", "appid"}, known.tags, given.sensor.tags);
  return host_of(known) == host_of(given.sensor) && !is_a_copy ? Match::same_host : Match::possible;
}

std::vector<const Sensor*> CapturedNames::kin_of(const Recording& recording) const {
  std::vector<const Sensor*> kin;
  if (dataset_ == nullptr || !recording.capture.is_captured) return kin;
  const Sensor* own = dataset_->find(recording.sensor.name);
  // A new name that the user gives says that the source is another.
  if (own == nullptr && recording.station.empty()) return kin;
  for (const Sensor& sensor : dataset_->sensors) {
    if (&sensor != own && is_from_station(sensor, recording.sensor) &&
        (own == nullptr || devices::same_source(own->tags, sensor.tags)) &&
        may_be_one_device(find(sensor.name)->sensor, recording))
      kin.push_back(&sensor);
  }
  return kin;
}

// A gateway goes on in its sensor under any name.
std::string CapturedNames::find_renamed(const formats::Recording& recording,
                                        const std::set<std::string>& taken) const {
  const SensorSpec& given = recording.sensor;
  std::string name;
  if (dataset_ == nullptr || has_prefix(recording)) return name;
  Match best = Match::none;
  for (const Sensor& sensor : dataset_->sensors) {
    if (!is_from_station(sensor, given) || taken.contains(sensor.name)) continue;
    const Match found = match(sensor.name, recording);
    if (found > best) std::tie(best, name) = std::tie(found, sensor.name);
  }
  return name;
}

// That of its own host; or else the first whose host is not known; or else one that was renamed; or
// else a new one.
std::string CapturedNames::choose(const formats::Recording& recording,
                                  const std::set<std::string>& taken) const {
  std::string possible;
  for (std::size_t number = 1;; ++number) {
    std::string name = formats::c37::numbered_name(recording.station, number);
    const bool known = find(name).has_value();
    if (!known && possible.empty()) possible = find_renamed(recording, taken);
    if (!known) return possible.empty() ? name : possible;
    const Match found = taken.contains(name) ? Match::none : match(name, recording);
    if (found == Match::same_host) return name;
    if (found == Match::possible && possible.empty()) possible = name;
  }
}

// Gateways tell twins apart by what a capture need not show, and may have named them otherwise.
Result<> CapturedNames::check_no_twin(const formats::Recording& recording, const std::string& name,
                                      bool alone) const {
  const Sensor* chosen = dataset_ != nullptr ? dataset_->find(name) : nullptr;
  if (chosen == nullptr) return {};
  const SensorSpec& given = recording.sensor;
  const Match best = match(name, recording);
  for (const Sensor& other : dataset_->sensors) {
    if (has_prefix(recording) && !other.name.starts_with(recording.station)) continue;
    if (other.id == chosen->id || !is_from_station(other, given) ||
        match(other.name, recording) < best)
      continue;
    return fail(ErrorCode::invalid, "{}: its PMU '{}' could be the sensor '{}' or '{}': {}",
                recording.origin, recording.station, name, other.name,
                alone ? "say which with --sensor"
                      : "with several PMUs, only a capture that shows their hosts can say which");
  }
  return {};
}

// --sensor is the user's word for which source it is, but not for what its numbers mean.
Result<> CapturedNames::check_named(const Recording& recording) const {
  const SensorSpec& given = recording.sensor;
  const std::optional<Recording> known = find(given.name);
  if (!known) return {};
  if (!has_scales_of(*known, recording)) return fail_for_scales(recording, given.name);
  if (!is_a_gateways(known->sensor) || known->sensor.timing.rate == given.timing.rate) return {};
  return fail(ErrorCode::invalid,
              "{}: it has {} reports a second, and the sensor '{}' has {}: give --sensor another "
              "name",
              recording.origin, given.timing.rate, given.name, known->sensor.timing.rate);
}

// A source that a gateway knows gets no new sensor just because the capture was read with less.
Result<> CapturedNames::check_new(const Recording& recording) const {
  const SensorSpec& given = recording.sensor;
  for (const Sensor* sensor : kin_of(recording)) {
    const Recording known = *find(sensor->name);
    if (formats::c37::is_scaled_by_config3(known) && !has_scales_of(known, recording))
      return fail_for_scales(recording, sensor->name);
    if (!is_of_a_bus(given) || sensor->installation.device != given.installation.device ||
        has_channels_of(known.sensor, given))
      continue;
    return fail(ErrorCode::invalid,
                "{}: its stream '{}' is that of the sensor '{}', but was read with other channels "
                "or scales: give --scl just as the gateway has it",
                recording.origin, recording.station, sensor->name);
  }
  return {};
}

// A sensor whose host is not known belongs to the first that comes.
void CapturedNames::plan(const Recording& recording) {
  const SensorSpec& given = recording.sensor;
  Recording known = find(given.name).value_or(recording.select({}));
  for (const std::string_view key : {host_tag, port_tag}) {
    if (tag_in(known.sensor.tags, key).empty() && !tag_in(given.tags, key).empty())
      known.sensor.tags.push_back({std::string(key), std::string(tag_in(given.tags, key))});
  }
  if (known.capture.factors.empty() && !is_a_gateways(known.sensor))
    known.capture.factors = recording.capture.factors;
  planned_[given.name] = std::move(known);
}

Result<> CapturedNames::assign(formats::Contents& contents) {
  std::set<std::string> taken;
  for (formats::Recording& recording : contents.recordings) {
    if (!recording.capture.is_captured) continue;
    if (recording.station.empty()) {
      TRY(check_named(recording));
      plan(recording);
      continue;
    }
    SensorSpec& sensor = recording.sensor;
    const std::string name = choose(recording, taken);
    TRY(check_no_twin(recording, name, contents.recordings.size() == 1));
    if (name != recording.station && !name.starts_with(recording.station + '~')) {
      contents.notes.push_back(fmt::format("{}: the sensor of its PMU '{}' is now called '{}'",
                                           recording.origin, recording.station, name));
    } else if (name != sensor.name) {
      const std::string_view host = host_of(sensor);
      contents.notes.push_back(fmt::format(
          "{}: several sources or configurations are called '{}', and the one here{}{} is the "
          "sensor '{}'",
          recording.origin, recording.station, host.empty() ? "" : " from ", host, name));
    }
    taken.insert(sensor.name = name);
    if (!find(name)) TRY(check_new(recording));
    plan(recording);
  }
  return {};
}

}  // namespace freezeframe
