#include "devices/bus/unheard_publishers.h"

#include "devices/timing.h"
#include "formats/recording.h"
#include "runtime/monitoring/log.h"
#include "runtime/threads.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

using formats::tag_in;

constexpr std::uint32_t unknown_state =
    flag::bad_data | iec61850::status::silent | iec61850::status::observed;

Duration lifetime_of(const Sensor& sensor) {
  return parse_duration(tag_in(sensor.tags, lifetime_tag)).value_or(usual_lifetime_max);
}

void leave(RoutePtr& route, Router& router) {
  if (!route) return;
  std::exchange(route, nullptr)->current = false;
  router.note_news();
}

// An operator need not hear of one that is left out on purpose, or that goes on in another sensor.
bool is_missed(const Sensor& sensor, const Tap& tap, const Bus& bus) {
  const std::string& name = sensor.installation.station;
  return tap.listed && tag_in(sensor.tags, "simulated").empty() &&
         tap.settings.options.wants(name) &&
         std::ranges::none_of(
             bus.streams(), [&](const HeardStream* heard) { return heard->stream.name() == name; });
}

}  // namespace

UnheardPublishers::UnheardPublishers(std::string cluster_file, const GatewaySettings& settings,
                                     std::set<std::string> names, Feed& feed)
    : cluster_file_(std::move(cluster_file)),
      dataset_(settings.dataset),
      settings_(settings),
      names_(std::move(names)),
      feed_(feed) {}

UnheardPublishers::~UnheardPublishers() {
  feed_.visit([&](Feed::State& state) {
    for (auto& [id, each] : unheard_) leave(each.route, state.router);
  });
}

void UnheardPublishers::step(const Catalog& catalog) {
  if (steady_now() < step_at_ || catalog.find(dataset_) == nullptr) return;
  const Dataset& dataset = *catalog.find(dataset_);
  step_at_ = steady_now() + timing::look_after_taps_every;
  if (std::exchange(has_looked_, true) && unheard_.empty() &&
      std::ranges::count(settings_.taps, iec61850::Protocol::goose, &TapSettings::protocol) == 0)
    return;
  const auto own = SensorChooser(dataset, settings_, names_).own_sensors_from("goose://");
  feed_.visit([&](Feed::State& state) {
    survey(own, state);
    if (reading_.valid() && reading_.wait_for(0s) == std::future_status::ready) {
      if (const Result<Picture> last = reading_.get()) take(*last->records, dataset, state);
    }
    offer(state);
  });
  if (reading_.valid()) return;
  asked_.clear();
  for (const auto& [id, each] : unheard_) {
    if (each.due_at <= steady_now()) asked_.push_back(id);
  }
  if (!asked_.empty()) reading_ = in_background(&UnheardPublishers::read_last, this, asked_);
}

void UnheardPublishers::survey(std::span<const Sensor* const> own, Feed::State& state) {
  std::set<SensorId> heard;
  std::set<std::string_view> undecided;  // By origin.
  for (const HeardStream* stream : state.bus.streams()) {
    for (const RoutePtr& route : stream->routes()) {
      if (route->state == Route::State::admitted) heard.insert(route->sensor);
      if (route->state == Route::State::waiting) undecided.insert(origin_of(route->pmu.spec.tags));
    }
  }
  std::map<SensorId, Unheard> before = std::exchange(unheard_, {});
  std::set<std::string> missed;
  for (const Sensor* sensor : own) {
    if (heard.contains(sensor->id) || undecided.contains(origin_of(sensor->tags))) continue;
    unheard_.insert(before.extract(sensor->id));
    const Unheard& each =
        unheard_.try_emplace(sensor->id, Unheard{steady_now() + lifetime_of(*sensor)})
            .first->second;
    const Tap& tap = state.bus.goose_tap();
    if (each.patience == 0s || !is_missed(*sensor, tap, state.bus)) continue;
    const std::string label = tap.settings.label() + "/" + sensor->installation.station;
    if (missed.insert(label).second && !state.bus.unheard.contains(label))
      log_event(Level::warning, "device_trouble",
                {{"device", label}, {"why", std::string(fallen_silent)}});
  }
  state.bus.unheard = std::move(missed);
  for (auto& [id, each] : before) leave(each.route, state.router);
}

// It looks again until a picture shows its record, since that may be rejected.
void UnheardPublishers::take(const Records& last, const Dataset& dataset, Feed::State& state) {
  for (const SensorId id : asked_) {
    const auto found = unheard_.find(id);
    if (found == unheard_.end() || found->second.due_at > steady_now()) continue;
    Unheard& each = found->second;
    each.patience = std::clamp<Duration>(2 * each.patience, dataset.longest_lateness() + 1s,
                                         dataset.longest_lateness() + timing::goose_period_max);
    const auto row =
        static_cast<std::size_t>(std::ranges::find(last.sensor, id) - last.sensor.begin());
    if (row == last.size() || (last.flags[row] & unknown_state) == unknown_state) {
      each.due_at = never;
      leave(each.route, state.router);
      continue;
    }
    each.due_at = steady_now() + each.patience;
    each.values.assign(last.values_of(row).begin(), last.values_of(row).end());
    if (each.route && each.route->current) continue;
    const Sensor& sensor = *dataset.find(id);
    SensorSpec spec{sensor.name, sensor.schema->channels};
    formats::take_facts(spec, sensor);
    spec.timing = sensor.timing;
    Tap& tap = state.bus.goose_tap();
    each.route = state.router.add_route({std::move(spec), tap.settings.label()}, tap.losses);
    tap.stand_ins.push_back(each.route);
    state.router.tell(*each.route, {tap.settings.waits.lateness});
  }
}

void UnheardPublishers::offer(Feed::State& state) {
  for (auto& [id, each] : unheard_) {
    Route* route = each.route.get();
    if (route == nullptr || !route->current || route->state != Route::State::admitted ||
        route->sensor != id || each.values.size() != route->values_size)
      continue;
    const iec61850::Arrival now = state.bus.now();
    state.router.begin(nullptr, {});
    if (std::uint8_t* to = state.router.add(*route, {now.time(), now.at, unknown_state}))
      std::ranges::copy(each.values, to);
    each.values.clear();
    each.due_at = steady_now() + each.patience;
  }
}

Result<Picture> UnheardPublishers::read_last(std::vector<SensorId> sensors) {
  if (!reader_) reader_ = TRY(Reader::connect(cluster_file_, dataset_, 1, CatalogUse::minimal));
  const ReadOptions options{
      .sensors = std::move(sensors), .wait = directory::timing::brief_wait, .counts = true};
  return reader_->at(TRY(reader_->stable(options)), options);
}

}  // namespace freezeframe::devices
