#include "devices/publish/selector.h"

#include <set>

#include "base/fail.h"
#include "base/host.h"
#include "client/read_options.h"
#include "devices/config_mark.h"

namespace freezeframe::devices {
namespace {

const Sensor& sensor_of(const Station& station, const Dataset& dataset) {
  return *dataset.find(station.sources[station.current].mapping.sensor());
}

std::vector<SensorId> sensors_of(const Station& station) {
  std::vector<SensorId> ids;
  ids.reserve(station.sources.size());
  for (const Station::Source& source : station.sources) ids.push_back(source.mapping.sensor());
  return ids;
}

bool differ_only_in_config_tag(Labels one, Labels other) {
  if (one.tags == other.tags) return false;
  for (Labels* labels : {&one, &other})
    std::erase_if(labels->tags, [](const Tag& tag) { return tag.key == config_tag; });
  return one == other;
}

// How often each sensor has been renamed or given other tags. A gateway's note of its device's
// configuration changes nothing that a client is sent.
std::map<SensorId, std::uint16_t> count_relabellings(const Dataset& dataset) {
  std::map<SensorId, std::uint16_t> counts;
  std::map<SensorId, Labels> later;
  for (std::size_t place = dataset.label_changes.size(); place > 0; --place) {
    const LabelChange& change = dataset.label_changes[place - 1];
    const auto [after, is_last] = later.try_emplace(change.sensor);
    if (const Sensor* now = is_last ? dataset.find(change.sensor) : nullptr) {
      after->second = {now->name,         now->tags,    now->timing.rate,
                       now->installation, now->retired, now->pictured_until};
    }
    if (!differ_only_in_config_tag(change.before, after->second)) ++counts[change.sensor];
    after->second = change.before;
  }
  return counts;
}

// Of a source that follows `former`, or of the first.
void describe(Station& station, std::size_t nth, const c37::Pmu& former, const Dataset& dataset) {
  Station::Source& source = station.sources[nth];
  c37::Pmu& pmu = source.described = source.mapping.pmu();
  pmu.station = station.name;
  pmu.id = station.idcode.value();
  pmu.nominal_hertz =
      stated_nominal(*dataset.find(source.mapping.sensor())).value_or(former.nominal_hertz);
  pmu.change_count = former.change_count;
  if (nth > 0 && pmu != former) ++pmu.change_count;
}

void describe_successors(Station& station, const Dataset& dataset) {
  for (std::size_t nth = 1; nth < station.sources.size(); ++nth) {
    if (station.sources[nth].described.station.empty())
      describe(station, nth, station.sources[nth - 1].described, dataset);
  }
}

// `holders` counts the selected PMUs that have its IDCODE.
Result<> check_identity(const Station& station, std::size_t holders, const Dataset& dataset,
                        const Records& latest) {
  if (!station.idcode) {
    return fail(ErrorCode::usage, "no IDCODE is left for '{0}': give --idcode '{0}=NUMBER'",
                station.name);
  }
  if (holders > 1) {
    return fail(ErrorCode::usage,
                "'{0}' and another sensor have been given IDCODE {1}: give --idcode '{0}=NUMBER', "
                "or select only one",
                station.name, *station.idcode);
  }
  // A concentrator may have two PMUs that differ only in their channels.
  std::map<Instant, SensorId> by_stamp;
  for (const SensorId id : sensors_of(station)) {
    const std::optional<std::size_t> row = row_of(latest, id);
    if (!row || by_stamp.emplace(latest.stamp[*row], id).second) continue;
    return fail(ErrorCode::usage,
                "'{0}' and '{1}' report at once under one name and IDCODE: give --idcode "
                "'{1}=NUMBER'",
                dataset.find(by_stamp[latest.stamp[*row]])->name, dataset.find(id)->name);
  }
  return {};
}

// `read` is the picture that might have shown it. One with no value that depends on it may take
// that of the others, if they have just one.
Result<> check_needs_no_nominal(const Station& station, std::size_t grids,
                                const Result<Picture>& read) {
  const PmuMapping& mapping = station.sources[station.current].mapping;
  if (grids == 1 && mapping.pmu().phasors.empty() && !mapping.frequency_channel()) return {};
  if (!read) return fail(read.error());
  return fail(ErrorCode::usage,
              "nothing shows whether the grid of '{}' runs at 50 or at 60 Hz: give --nominal-hz",
              station.name);
}

std::vector<std::string> shortfalls_of(const Station& station, const Dataset& dataset) {
  std::vector<std::string> shortfalls = station.sources[station.current].mapping.shortfalls();
  const std::optional<std::uint16_t> own = tagged_idcode(sensor_of(station, dataset));
  if (own && own != station.idcode) {
    shortfalls.push_back(fmt::format("it is sent under IDCODE {}, and not its own {}",
                                     station.idcode.value(), *own));
  }
  return shortfalls;
}

}  // namespace

ReadOptions Selector::options_for(std::vector<SensorId> sensors) const {
  return reads::narrowed_to(std::move(sensors), publication_.options);
}

std::vector<PmuIdentity> Selector::identities_in(const Dataset& dataset) const {
  std::vector<PmuIdentity> identities = lasting_identities(dataset);
  // The operator's word is for the sensor that it names, and for those that it goes on as.
  for (const auto& [named, idcode] : publication_.idcodes) {
    const SensorId first = identities.at(raw(named)).first;
    for (PmuIdentity& each : std::span(identities).subspan(raw(named))) {
      if (each.first == first) each = {idcode, first};
    }
  }
  return identities;
}

// Those that a station lacks, not yet described.
bool Selector::add_sources(std::span<Station> stations, const Dataset& dataset) const {
  std::multimap<SensorId, Station*> by_first;
  for (Station& station : stations) by_first.emplace(station.identity.first, &station);
  const std::vector<PmuIdentity> identities = identities_in(dataset);
  bool added = false;
  for (const Sensor& sensor : dataset.sensors) {
    if (!publication_.options.channels.empty() && sensor.schema->channels.empty()) continue;
    const PmuIdentity& identity = identities[raw(sensor.id)];
    for (auto [each, end] = by_first.equal_range(identity.first); each != end; ++each) {
      std::vector<Station::Source>& sources = each->second->sources;
      if (each->second->identity != identity ||
          (!sources.empty() && sources.back().mapping.sensor() >= sensor.id))
        continue;
      sources.push_back({PmuMapping(sensor, publication_)});
      added = true;
    }
  }
  return added;
}

bool Selector::add_successors(Selection& selection, const Dataset& dataset) const {
  if (dataset.sensors.size() <= selection.sensors_seen) return false;
  selection.sensors_seen = dataset.sensors.size();
  if (!add_sources(selection.frames.stations(), dataset)) return false;
  for (Station& station : selection.frames.stations()) describe_successors(station, dataset);
  return true;
}

// Of the stations that the catalogue alone does not settle.
Result<Picture> Selector::read_latest(const std::vector<Station>& stations,
                                      const Dataset& dataset) {
  std::vector<SensorId> ids;
  for (const Station& station : stations) {
    const bool is_measured = station.sources[0].mapping.frequency_channel() &&
                             !publication_.nominal_hertz &&
                             !stated_nominal(sensor_of(station, dataset));
    if (station.sources.size() > 1 || is_measured)
      std::ranges::copy(sensors_of(station), std::back_inserter(ids));
  }
  if (ids.empty()) return Picture{.records = std::make_shared<Records>()};
  const ReadOptions options = options_for(std::move(ids));
  return reader_.at(dataset.archive ? end_of_time - 1ns : TRY(reader_.stable(options)), options);
}

std::optional<unsigned> Selector::nominal_of(const Station& station, const Dataset& dataset,
                                             const Records& latest) {
  if (const auto stated = stated_nominal(sensor_of(station, dataset))) return stated;
  if (publication_.nominal_hertz) return publication_.nominal_hertz;
  return measured_.find(reader_, station.sources[station.current].mapping, latest, options_for({}));
}

// Each is named after the first of its sensors that matches.
Result<std::vector<Station>> Selector::match_stations(const CatalogView& all) const {
  const Dataset& present = *all.dataset;
  // A replay goes by the names that were in force where it starts.
  const ReadOptions& options = publication_.options;
  const Dataset named =
      publication_.from && !options.current_names ? present.as_of(*publication_.from) : present;
  const std::vector<PmuIdentity> identities = identities_in(present);
  // Retired ones count, so that a retirement gives no other PMU a new IDCODE.
  std::vector<PmuIdentity> selected;
  std::map<std::pair<SensorId, std::optional<std::uint16_t>>, std::size_t> places;
  std::vector<Station> stations;
  std::vector<std::size_t> station_places;
  std::set<std::size_t> seen;
  for (const SensorId id : named.select(options.filter)) {
    const Sensor& sensor = *named.find(id);
    const PmuIdentity& identity = identities[raw(id)];
    const auto [place, is_new] =
        places.try_emplace({identity.first, identity.idcode}, selected.size());
    if (is_new) selected.push_back(identity);
    if (sensor.retired || !std::ranges::binary_search(all.sensors, id) ||
        !seen.insert(place->second).second)
      continue;
    stations.push_back({identity, sensor.name});
    station_places.push_back(place->second);
  }
  const std::vector<std::optional<std::uint16_t>> idcodes = idcodes_among(selected);
  for (std::size_t i = 0; i < stations.size(); ++i) stations[i].idcode = idcodes[station_places[i]];
  if (stations.empty())
    return fail(ErrorCode::not_found, "no sensor of '{}' matches", present.name);
  add_sources(stations, present);
  return stations;
}

// If this proves wrong, the client is told of a change.
void Selector::choose_source(Station& station, std::optional<Instant> from, const Records& latest) {
  if (station.sources.size() == 1) return;
  if (from) {
    const Result<Picture> then = reader_.at(*from, options_for(sensors_of(station)));
    if (then) station.current = station.latest_in(*then->records);
  } else if (!reader_.dataset()->archive) {
    station.current = station.sources.size() - 1;
    station.current = station.latest_in(latest);
  }
}

Result<Selection> Selector::select_now(std::optional<Instant> from) {
  const ReadOptions& options = publication_.options;
  const CatalogView all =
      TRY(reader_.catalog_now({.channels = options.channels, .classes = options.classes}));
  const Dataset& dataset = *all.dataset;
  std::vector<Station> stations = TRY(match_stations(all));
  // A client that connects in a stall is served all the same, from what is known.
  const Result<Picture> read = read_latest(stations, dataset);
  const Records none;
  const Records& latest = read ? *read->records : none;

  std::vector<std::optional<unsigned>> nominals;  // By station.
  std::set<unsigned> grids;
  std::map<std::optional<std::uint16_t>, std::size_t> holders;
  for (Station& station : stations) {
    choose_source(station, from, latest);
    if (const auto hertz = nominals.emplace_back(nominal_of(station, dataset, latest)))
      grids.insert(*hertz);
    ++holders[station.idcode];
  }

  Selection selection{.sensors_seen = dataset.sensors.size()};
  std::map<SensorId, std::uint16_t> relabellings = count_relabellings(dataset);
  std::vector<Station> kept;
  for (std::size_t index = 0; index < stations.size(); ++index) {
    Station& station = stations[index];
    Result<> settled = check_identity(station, holders[station.idcode], dataset, latest);
    if (settled && !nominals[index]) settled = check_needs_no_nominal(station, grids.size(), read);
    if (!settled) {
      selection.left_out.push_back(settled.error());
      continue;
    }
    for (std::string& shortfall : shortfalls_of(station, dataset))
      selection.shortfalls[std::move(shortfall)].push_back(station.name);
    c37::Pmu start{.nominal_hertz = nominals[index].value_or(*grids.begin())};
    for (const SensorId id : sensors_of(station)) start.change_count += relabellings[id];
    describe(station, 0, start, dataset);
    describe_successors(station, dataset);
    kept.push_back(std::move(station));
  }
  if (kept.empty()) return fail(selection.left_out.front());
  selection.frames = TRY(PictureFrames::of(std::move(kept), publication_));
  return selection;
}

}  // namespace freezeframe::devices
