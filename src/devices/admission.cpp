#include "devices/admission.h"

#include "client/sensor_marks.h"
#include "devices/device_wishes.h"
#include "devices/timing.h"
#include "directory/registration.h"
#include "runtime/monitoring/log.h"
#include "stream/opening.h"

namespace freezeframe::devices {
namespace {

using State = Route::State;

bool is_registered_as(const SensorSpec& spec, const Sensor& sensor) {
  return std::ranges::is_permutation(spec.tags, sensor.tags) && spec.timing == sensor.timing &&
         spec.installation == sensor.installation;
}

// Another gateway may just have registered that name. Even the other of a pair may have given it to
// another PMU, since each numbers namesakes in the order in which it has heard them.
bool is_the_one_chosen(const Sensor& sensor, const SensorSpec& spec, const Sensor* known) {
  if (!same_source(sensor.tags, spec.tags) || sensor.schema->layout != layout_of(spec.channels))
    return false;
  return known != nullptr ? known->id == sensor.id
                          : is_registered_as(spec, sensor) &&
                                std::ranges::equal(spec.channels, sensor.schema->channels,
                                                   &Channel::agrees_with);
}

bool has_slot(const Stream& stream, const std::string& slot) {
  return stream.owner.starts_with(slot + " (");
}

}  // namespace

Admission::Admission(const GatewaySettings& settings, std::set<std::string> names,
                     std::string cluster_file, Feed& feed, Admin& admin, Gateway& gateway,
                     SensorDelays& delays, DoubtedValues& doubts)
    : settings_(settings),
      names_(std::move(names)),
      feed_(feed),
      admin_(admin),
      gateway_(gateway),
      delays_(delays),
      doubts_(doubts),
      comparison_(cluster_file, settings.dataset, feed),
      config_tags_(std::move(cluster_file), settings, names_, feed, admin) {}

Duration Admission::lateness() const {
  const CatalogPtr catalog = admin_.cached();
  const Dataset* dataset = catalog->find(settings_.dataset);
  return dataset != nullptr ? dataset->lateness : 0s;
}

void Admission::step() {
  const bool news = feed_.visit([](Feed::State& state) { return state.router.take_news(); });
  // A sensor may have been retired or restored, or the lateness set.
  const std::uint64_t version = gateway_.catalog()->version;
  if (std::exchange(catalog_version_, version) == version && !news && !fit_.is_outgrown() &&
      steady_now() < std::min({retry_at_, tell_at_, review_at_}))
    return;
  retry_at_ = never;
  review_at_ = steady_now() + timing::review_lateness_every;
  unseen_ = feed_.visit([](Feed::State& state) { return state.router.unseen(); });
  reconcile();
  let_seals_pass();
  tell_of_updates();
  config_tags_.step();
  const bool has_more = doubts_.any() || !updates_.empty() || config_tags_.is_behind();
  tell_at_ = has_more ? steady_now() + timing::tell_of_doubts_every : never;
}

// One that has since been renamed, retired or heard elsewhere is left as it is.
void Admission::tell_of_updates() {
  if (updates_.empty() || steady_now() < update_at_) return;
  const Result<CatalogPtr> catalog = admin_.catalog(directory::timing::brief_wait);
  update_at_ = steady_now() + timing::tell_of_doubts_every;
  const Dataset* dataset = catalog ? (*catalog)->find(settings_.dataset) : nullptr;
  if (dataset == nullptr || admin_.stale()) return;
  std::vector<SensorSpec> specs;
  for (const auto& [id, update] : updates_) {
    const Sensor* sensor = dataset->find(id);
    if (sensor == nullptr || sensor->retired || sensor->name != update.spec.name ||
        !adopted_.contains(id) || !same_source(sensor->tags, update.former_tags))
      continue;
    SensorSpec& spec = specs.emplace_back(update.spec);
    spec.timing.rising = sensor->timing.rising;
    keep_judgements(spec.tags, *sensor);
  }
  const auto told = specs.empty() ? std::vector<SensorId>()
                                  : admin_.register_sensors(dataset->name, specs, 0, dataset);
  if (!told) log_event(Level::warning, "sensor_not_updated", {{"why", told.error().message}});
  if (told || told.error().code == ErrorCode::invalid) updates_.clear();
}

void Admission::reconcile() {
  // The gateway keeps asking a silent directory, and so shows when that is worth a wait again.
  const bool is_silent = admin_.stale() && admin_.cached()->version >= catalog_version_;
  Result<CatalogPtr> catalog = admin_.catalog(is_silent ? 0s : directory::timing::brief_wait);
  if (!catalog) return try_again(catalog.error());
  catalog_version_ = std::min(catalog_version_, (*catalog)->version);  // The next step asks again.
  Result<const Dataset*> dataset = (*catalog)->dataset(settings_.dataset);
  if (!dataset) return try_again(dataset.error());
  const std::vector<Seen> routes = survey(**dataset);
  const bool holds_enough = fetch_sensors_for(routes, *catalog);
  catalog = tell_of_doubts(*catalog);
  dataset = (*catalog)->dataset(settings_.dataset);
  std::vector<Request> requests = decide(**catalog, **dataset, routes);
  // Sensors that it knows do not wait for a silent directory to raise the lateness.
  const bool fits_first = !admin_.stale();
  if (fits_first) fit_lateness(**dataset, requests);
  adopt_known(**dataset, requests);
  if (!fits_first) {
    let_seals_pass();
    fit_lateness(**dataset, requests);
  }
  if (holds_enough) {
    register_new(**dataset, requests);
  } else if (!requests.empty()) {
    try_again(directory::not_fetched().value());
  }
  // Until now an old sensor has held the seal, so that the first records of a new one are on time.
  release_unused(**dataset);
  review_at_ = std::min(review_at_, fit_.restate());
}

// Until it has them all, it may take on sensors that it knows, as by an old catalogue. But a name
// that seems to be free may not be.
bool Admission::fetch_sensors_for(const std::vector<Seen>& routes, CatalogPtr& catalog) {
  constexpr int rounds_max = 8;
  std::vector<const PmuFacts*> pmus;
  pmus.reserve(routes.size());
  for (const Seen& seen : routes) pmus.push_back(&seen.route->pmu);
  for (int round = 0; round < rounds_max; ++round) {
    const Dataset& dataset = *catalog->find(settings_.dataset);
    directory::Wish wish = wish_for_own(settings_, names_);
    wish.add(wish_for_heard(dataset, pmus));
    admin_.wish(dataset.name, wish);
    if (lacking(dataset, wish).empty()) return true;
    if (admin_.stale()) break;
    const Result<CatalogPtr> wider = admin_.catalog(directory::timing::brief_wait);
    if (!wider || !(*wider)->dataset(settings_.dataset)) break;
    catalog = *wider;
  }
  return false;
}

// What is not admitted by now may wait for as long as the directory is away.
void Admission::let_seals_pass() {
  feed_.visit([this](Feed::State& state) { state.router.on_seen(std::exchange(unseen_, 0)); });
}

// Gives the catalogue that has them.
CatalogPtr Admission::tell_of_doubts(CatalogPtr catalog) {
  if (!doubts_.any()) return catalog;
  const Dataset& dataset = *catalog->find(settings_.dataset);
  const std::vector<SensorSpec> specs =
      doubts_.lacking_in(dataset, !admin_.stale(), SensorChooser(dataset, settings_, names_));
  // The first step takes on the sensors that it knows, and they do not wait for a silent directory.
  if (specs.empty() || (admin_.stale() && adopted_.empty())) return catalog;
  const Result<> told = gateway::register_marks(admin_, dataset, specs);
  if (!told) log_event(Level::warning, "admission_delayed", {{"why", told.error().message}});
  return admin_.cached();
}

// Also forgets the routes that have no more to give, and shuts those of retired sensors.
std::vector<Admission::Seen> Admission::survey(const Dataset& dataset) {
  const Instant lately = feed_.clock().now() - timing::hearsay_stored_within;
  return feed_.visit([&](Feed::State& state) {
    state.router.remove_spent_routes();
    state.lateness = dataset.lateness;
    std::vector<Seen> routes;
    for (const RoutePtr& route : state.router.routes()) {
      if (route->awaits_the_disk() && route->front().arrival > lately) {
        retry_at_ = steady_now();
        unseen_ = 0;
        continue;
      }
      const Sensor* sensor =
          route->state == State::admitted ? dataset.find(route->sensor) : nullptr;
      if (sensor != nullptr) route->group = sensor->group;
      // A gateway of an earlier release stops a sensor's counting when it hears an uneven time.
      if (sensor != nullptr && (sensor->retired || (route->counted && !sensor->timing.rising)))
        state.router.suspend(route);
      routes.push_back({route, route->state, route->sensor, route->regular, route->current});
    }
    return routes;
  });
}

std::vector<Admission::Request> Admission::decide(const Catalog& catalog, const Dataset& dataset,
                                                  const std::vector<Seen>& routes) {
  const auto undecided = [](const Seen& seen) { return seen.state != State::admitted; };
  if (std::ranges::none_of(routes, undecided)) {
    others_.clear();
    partners_.clear();
    return {};
  }
  SensorChooser chooser(dataset, settings_, names_);
  for (const SensorId sensor : adopted_) chooser.note_recorded(sensor);
  for (const Seen& seen : routes) {
    const Sensor* sensor = seen.state == State::admitted ? dataset.find(seen.sensor) : nullptr;
    if (sensor != nullptr) chooser.reserve(sensor->name, seen.route->pmu.device, seen.current);
    if (seen.current) chooser.note_heard(seen.route->pmu);
  }
  std::vector<Request> requests;
  ClusterStatus statuses;
  for (const Seen& seen : routes) {
    if (!undecided(seen)) continue;
    Request request{seen.route, chooser.choose(seen.route->pmu, seen.regular, seen.current,
                                               others_[seen.route])};
    if (request.choice.retired) {
      shut(seen.route, State::retired, "it is retired; `sensors --restore` undoes that");
    } else if (!request.choice.refusal.empty()) {
      shut(seen.route, State::refused, request.choice.refusal);
    } else if (!awaits_comparison(request, catalog, statuses) && !awaits_former_sender(request)) {
      requests.push_back(std::move(request));
    }
  }
  return requests;
}

// A partner is a writer with this slot. `statuses` are those of the groups that have been asked.
Comparison::Writer Admission::writer_of(const Sensor& sensor, const std::string& slot,
                                        const Catalog& catalog, ClusterStatus& statuses) {
  using enum Comparison::Writer;
  if (!statuses.contains(sensor.group)) {
    statuses.merge(admin_.ask_replicas({{sensor.group, replicas_of(*catalog.find(sensor.group))}},
                                       AskStatus{}, directory::timing::brief_wait));
  }
  for (const auto& [node, status] : statuses[sensor.group]) {
    const Stream* writer = status.config ? claimant_of(*status.config, sensor.id) : nullptr;
    if (writer == nullptr || !has_slot(*writer, slot)) continue;
    partners_.insert(sensor.id);
    const auto heard =
        std::ranges::find(status.streams, writer->id, &ReplicaStatus::Progress::stream);
    if (heard != status.streams.end() && heard->silent_for < timing::partner_silence_max)
      return partner;
  }
  return partners_.contains(sensor.id) ? silent_partner : stranger;
}

bool Admission::awaits_comparison(const Request& request, const Catalog& catalog,
                                  ClusterStatus& statuses) {
  using enum Comparison::Finding;
  const std::string& former_name = request.choice.former_name;
  if (!request.choice.foreign && former_name.empty()) return false;
  const Sensor& sensor = *request.choice.known;
  Comparison::Writer writer = Comparison::Writer::stranger;
  if (!former_name.empty()) {
    // Whoever still writes under that name may be the other of this pair, or another substation.
    writer = writer_of(sensor, former_name, catalog, statuses);
    if (writer != Comparison::Writer::partner) return false;
  } else if (settings_.standby) {
    writer = writer_of(sensor, settings_.slot, catalog, statuses);
  }
  const Result<Comparison::Finding> finding =
      comparison_.compare(*request.route, sensor.id, writer);
  if (finding == same_source) return false;
  if (!finding) try_again(finding.error());
  if (finding == other_source) others_[request.route].insert(sensor.id);
  const Duration wait = writer == Comparison::Writer::partner ? timing::watch_partner_every
                                                              : timing::retry_admission_after;
  retry_at_ = std::min(retry_at_, steady_now() + wait);
  return true;
}

// Where any host may send, the one that a sensor came from keeps it for as long as it sends.
bool Admission::awaits_former_sender(const Request& request) {
  if (request.choice.known == nullptr) return false;
  const std::string& label = request.route->pmu.device;
  const auto [former_label, former] = split_label(origin_of(request.choice.known->tags));
  const std::string_view present = split_label(origin_of(request.choice.spec.tags)).second;
  if (former_label != label || former.empty() || former == present) return false;
  const bool still_sends = feed_.visit([&, host = std::string(former)](Feed::State& state) {
    const auto device = std::ranges::find(state.devices, label, &Device::label);
    if (device == state.devices.end()) return false;
    if ((*device)->link.refused_senders().contains(host)) (*device)->change_sender(host);
    return (*device)->link.sender() == host;
  });
  const Uptime since = awaiting_sender_since_.try_emplace(label, steady_now()).first->second;
  if (still_sends) {
    shut(request.route, State::refused, fmt::format("{} is not its host, {}", present, former));
  } else if (steady_now() - since >= timing::former_sender_wait) {
    return false;
  }
  retry_at_ = steady_now();
  return true;
}

void Admission::shut(const RoutePtr& route, State state, const std::string& why) {
  const bool is_news = feed_.visit([&](Feed::State& feed) {
    feed.router.shut(*route, state);
    return std::exchange(route->refusal, why) != why;
  });
  if (!is_news) return;
  const bool retired = state == State::retired;
  log_event(retired ? Level::info : Level::error, retired ? "sensor_retired" : "device_refused",
            {{"device", route->pmu.device}, {"sensor", route->pmu.spec.name}, {"why", why}});
}

void Admission::fit_lateness(const Dataset& dataset, const std::vector<Request>& requests) {
  LatenessFit::Coming coming;
  for (const auto& [route, choice] : requests) {
    if (dataset.lateness_of_class(choice.spec.sensor_class)) {
      coming[route.get()] = choice.spec.sensor_class;
    } else if (choice.known != nullptr) {
      coming[route.get()] = dataset.class_of(choice.known->group);
    } else if (choice.spec.sensor_class.empty()) {
      coming[route.get()] = default_class;
    }
  }
  if (const Result<> raised = fit_.raise(dataset, coming); !raised) try_again(raised.error());
}

// These need no directory. Leaves in `requests` those that have something to register.
void Admission::adopt_known(const Dataset& dataset, std::vector<Request>& requests) {
  std::vector<Request> known;
  std::vector<SensorId> sensors;
  std::erase_if(requests, [&](const Request& request) {
    const Sensor* sensor = request.choice.known;
    if (sensor == nullptr || sensor->timing.rising != request.choice.spec.timing.rising)
      return false;
    known.push_back(request);
    sensors.push_back(sensor->id);
    updates_.erase(sensor->id);
    return is_registered_as(request.choice.spec, *sensor) &&
           !directory::changes_class(dataset, *sensor, request.choice.spec);
  });
  admit(known, sensors);
}

void Admission::register_new(const Dataset& dataset, std::span<const Request> requests) {
  if (requests.empty()) return;
  // A route that has ended may share its sensor with a later one, which has the last word.
  std::vector<SensorSpec> specs;
  std::map<std::string_view, std::size_t> places;
  for (const Request& request : requests) {
    const auto [place, is_new] = places.try_emplace(request.choice.spec.name, specs.size());
    if (is_new) specs.emplace_back();
    specs[place->second] = request.choice.spec;
  }
  const Result<std::vector<SensorId>> ids =
      admin_.register_sensors(settings_.dataset, specs, 0, &dataset);
  if (ids) {
    const CatalogPtr catalog = admin_.cached();
    std::vector<Request> granted;
    std::vector<SensorId> sensors;
    for (const Request& request : requests) {
      const std::size_t place = places[request.choice.spec.name];
      const Sensor& sensor = *catalog->find(dataset.name)->find((*ids)[place]);
      if (!is_the_one_chosen(sensor, specs[place], request.choice.known)) {
        retry_at_ = steady_now();
        continue;
      }
      granted.push_back(request);
      sensors.push_back(sensor.id);
    }
    admit(granted, sensors);
  } else if (ids.error().code != ErrorCode::invalid) {
    try_again(ids.error());
    update_at_ = steady_now() + timing::tell_of_doubts_every;
    for (const auto& [route, choice] : requests) {
      const Sensor* known = choice.known;
      if (known != nullptr && known->timing.rising == choice.spec.timing.rising)
        updates_[known->id] = {choice.spec, known->tags};
    }
  } else if (requests.size() > 1) {
    register_new(dataset, requests.first(requests.size() / 2));
    register_new(dataset, requests.subspan(requests.size() / 2));
  } else if (requests.front().choice.known == nullptr) {
    shut(requests.front().route, State::refused, ids.error().message);
  } else {
    log_event(Level::error, "sensor_not_updated",
              {{"device", requests.front().route->pmu.device}, {"why", ids.error().message}});
  }
}

// Another gateway may still write one of them. This one then logs the frames which that one lacks.
void Admission::admit(std::span<const Request> requests, std::span<const SensorId> sensors) {
  if (requests.empty()) return;
  std::vector<RoutePtr> routes(requests.size());
  std::ranges::transform(requests, routes.begin(), &Request::route);
  feed_.visit([&](Feed::State& state) { state.router.expect(std::move(routes)); });
  if (const Result<> adopted = gateway_.adopt(sensors); !adopted) {
    feed_.visit([](Feed::State& state) { state.router.expect({}); });
    return try_again(adopted.error());
  }
  const CatalogPtr catalog = admin_.cached();
  const Dataset& dataset = *catalog->find(settings_.dataset);
  feed_.visit([&](Feed::State& state) {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const Sensor& sensor = *dataset.find(sensors[index]);
      const RoutePtr& route = requests[index].route;
      route->group = sensor.group;
      delays_.follow(sensor.id, {route, &route->delay});
      state.router.admit(*route, sensor.id, sensor.timing.rising);
    }
    state.router.expect({});
  });
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (!adopted_.insert(sensors[index]).second) continue;
    log_event(Level::info, "sensor_admitted",
              {{"device", requests[index].route->pmu.device},
               {"sensor", requests[index].choice.spec.name}});
  }
}

// A sensor that will never report again would make every answer wait out the lateness.
void Admission::release_unused(const Dataset& dataset) {
  std::vector<SensorId> used;
  feed_.visit([&](Feed::State& state) {
    for (const RoutePtr& route : state.router.routes()) {
      if (route->state == State::admitted) used.push_back(route->sensor);
    }
  });
  std::ranges::sort(used);
  std::vector<SensorId> unused;
  std::ranges::set_difference(adopted_, used, std::back_inserter(unused));
  for (const SensorId sensor : unused) adopted_.erase(sensor);
  if (!unused.empty()) gateway_.release(unused);

  idle_.insert(unused.begin(), unused.end());
  released_.insert(unused.begin(), unused.end());
  std::erase_if(idle_, [&](SensorId sensor) { return adopted_.contains(sensor); });
  if (idle_.empty()) return void(holds_departed_ = false);
  const SensorChooser chooser(dataset, settings_, names_);
  // A standby is slow to take over while it may yet hear one that only its spool has named.
  std::vector<SensorId> unheard_for_good;
  for (const SensorId id : idle_) {
    const Sensor* sensor = dataset.find(id);
    if (sensor != nullptr && (sensor->retired || chooser.has_left(*sensor)))
      unheard_for_good.push_back(id);
  }
  if (!unheard_for_good.empty()) gateway_.release(unheard_for_good);
  holds_departed_ = std::ranges::any_of(idle_, [&](SensorId id) {
    const Sensor* sensor = dataset.find(id);
    if (sensor == nullptr || sensor->retired) return false;
    // Letting go holds up the other sensors' records, so it waits until another gateway asks.
    return released_.contains(id) ? !chooser.is_own(*sensor) : chooser.has_left(*sensor);
  });
}

void Admission::note_inherited(std::span<const SensorId> sensors) {
  idle_.insert(sensors.begin(), sensors.end());
  retry_at_ = std::min(retry_at_, steady_now());
}

void Admission::try_again(const Error& error) {
  retry_at_ = std::min(retry_at_, steady_now() + timing::retry_admission_after);
  log_event(Level::warning, "admission_delayed", {{"why", error.message}});
}

}  // namespace freezeframe::devices
