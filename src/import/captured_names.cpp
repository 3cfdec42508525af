#include "import/captured_names.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/fail.h"
#include "devices/sensor_choice.h"
#include "formats/c37/capture.h"
#include "formats/c37/data.h"

namespace freezeframe {
namespace {

using formats::c37::host_tag;

std::string_view tag_of(const SensorSpec& sensor, std::string_view key) {
  const auto tag = std::ranges::find(sensor.tags, key, &Tag::key);
  return tag != sensor.tags.end() ? std::string_view(tag->value) : std::string_view();
}

std::string_view host_of(const SensorSpec& sensor) { return tag_of(sensor, host_tag); }

// Another device of that host, or values that another frame has scaled.
bool is_apart(const SensorSpec& known, const SensorSpec& given) {
  return std::ranges::any_of(std::array{formats::c37::port_tag, formats::c37::scales_tag},
                             [&](std::string_view key) {
                               return !tag_of(known, key).empty() && !tag_of(given, key).empty() &&
                                      tag_of(known, key) != tag_of(given, key);
                             });
}

enum class Match { none, possible, same_host };

Match match(const SensorSpec& known, const SensorSpec& given) {
  const std::string& id = known.installation.device;
  formats::Recording empty{given};
  if (is_apart(known, given) || (!id.empty() && id != given.installation.device) ||
      !fit(empty, known.channels))
    return Match::none;
  // A gateway goes on in another sensor when the rate changes.
  if (!devices::origin_of(known.tags).empty() && known.timing.rate != given.timing.rate)
    return Match::none;
  if (host_of(known) == host_of(given)) return Match::same_host;
  return host_of(known).empty() || host_of(given).empty() ? Match::possible : Match::none;
}

bool has_prefix(const formats::Recording& recording) {
  return recording.station.ends_with("/" + recording.sensor.installation.station);
}

// Whether a gateway writes it, from a PMU of that name.
bool is_from_station(const Sensor& sensor, const SensorSpec& given) {
  return sensor.installation.station == given.installation.station &&
         !devices::origin_of(sensor.tags).empty();
}

}  // namespace

std::optional<SensorSpec> CapturedNames::find(const std::string& name) const {
  if (const auto planned = planned_.find(name); planned != planned_.end()) return planned->second;
  const Sensor* sensor = dataset_ != nullptr ? dataset_->find(name) : nullptr;
  if (sensor == nullptr) return std::nullopt;
  SensorSpec spec{name, sensor->schema->channels};
  formats::take_facts(spec, *sensor);
  if (const std::string host = devices::numeric_host_of(sensor->tags); !host.empty())
    spec.tags.push_back({std::string(host_tag), host});
  return spec;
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
    const Match found = match(*find(sensor.name), given);
    if (found > best) std::tie(best, name) = std::tie(found, sensor.name);
  }
  return name;
}

// That of its own host; or else the first whose host is not known; or else one that was renamed; or
// else a new one.
std::string CapturedNames::choose(const formats::Recording& recording,
                                  const std::set<std::string>& taken) const {
  const SensorSpec& given = recording.sensor;
  std::string possible;
  for (std::size_t number = 1;; ++number) {
    std::string name = formats::c37::numbered_name(recording.station, number);
    const std::optional<SensorSpec> known = find(name);
    if (!known && possible.empty()) possible = find_renamed(recording, taken);
    if (!known) return possible.empty() ? name : possible;
    const Match found = taken.contains(name) ? Match::none : match(*known, given);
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
  const Match best = match(*find(name), given);
  for (const Sensor& other : dataset_->sensors) {
    if (has_prefix(recording) && !other.name.starts_with(recording.station)) continue;
    if (other.id == chosen->id || !is_from_station(other, given) ||
        match(*find(other.name), given) < best)
      continue;
    return fail(ErrorCode::invalid, "{}: its PMU '{}' could be the sensor '{}' or '{}': {}",
                recording.origin, recording.station, name, other.name,
                alone ? "say which with --sensor"
                      : "with several PMUs, only a capture that shows their hosts can say which");
  }
  return {};
}

Result<> CapturedNames::assign(formats::Contents& contents) {
  std::set<std::string> taken;
  for (formats::Recording& recording : contents.recordings) {
    if (recording.station.empty()) continue;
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
    if (const auto known = find(name); !known || host_of(*known).empty()) planned_[name] = sensor;
  }
  return {};
}

}  // namespace freezeframe
