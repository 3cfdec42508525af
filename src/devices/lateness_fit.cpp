#include "devices/lateness_fit.h"

#include "devices/timing.h"
#include "runtime/clock.h"
#include "runtime/monitoring/log.h"
#include "runtime/user.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

std::string describe_slowness(Duration delay) {
  return fmt::format("it sends up to {} after its stamps", describe_duration(delay));
}

std::string advise_a_class(const Dataset& dataset, Duration needed, Duration advised) {
  const LatenessClass* best = nullptr;
  for (const LatenessClass& each : dataset.classes) {
    if (each.lateness >= needed && (best == nullptr || each.lateness < best->lateness))
      best = &each;
  }
  if (best != nullptr) return fmt::format(R"(give the device `class = "{}"`)", best->name);
  std::string name = "slow";
  for (int number = 2; dataset.lateness_of_class(name); ++number)
    name = fmt::format("slow-{}", number);
  return fmt::format(
      R"(run `freezeframe dataset set {0} --class {1} --lateness {2}`, and give the device `class = "{1}"`)",
      dataset.name, name, format_duration(advised));
}

void log_wild_clock(const std::string& device, const Measurement& measured) {
  const Duration middle = measured.delay(0.5);
  log_event(Level::warning, "clock_wild",
            {{"device", device},
             {"why", fmt::format("its clock is {} {}, so its records will be rejected: mend it, or "
                                 "set clock = \"tracked\" and correction_max",
                                 describe_duration(std::chrono::abs(middle)),
                                 middle > 0s ? "behind" : "ahead")}});
}

Duration advised_for(Duration delay) {
  Measurement one;
  one.add({}, Instant(std::clamp<Duration>(delay, 0s, Measurement::delay_max)), false);
  return one.lateness_advised();
}

Duration lateness_of(const Dataset& dataset, std::string_view sensor_class) {
  return dataset.lateness_of_class(sensor_class).value_or(dataset.lateness);
}

// The default class comes first, since only its lateness follows the devices.
std::string_view class_of(const Heard& device, const Dataset& dataset,
                          const LatenessFit::Coming& coming) {
  std::string_view quickest;
  for (const RoutePtr& route : device.routes()) {
    const auto requested = coming.find(route.get());
    if (requested == coming.end() && route->state != Route::State::admitted) continue;
    const std::string_view name =
        requested != coming.end() ? requested->second : dataset.class_of(route->group);
    if (name == default_class) return name;
    if (quickest.empty() || lateness_of(dataset, name) < lateness_of(dataset, quickest))
      quickest = name;
  }
  return quickest;
}

}  // namespace

// The two of a pair may have different paths.
LatenessFit::LatenessFit(const GatewaySettings& settings, Feed& feed, Admin& admin)
    : settings_(settings),
      feed_(feed),
      admin_(admin),
      gateway_(settings.standby ? fmt::format("{} ({})", settings.slot, user_at_host())
                                : settings.slot) {}

void LatenessFit::look(const Dataset& dataset, const Coming& coming) {
  std::map<std::uint64_t, Path> former = std::exchange(paths_, {});
  std::vector<std::pair<Path*, Measurement>> fresh;
  awaits_a_device_ = false;
  std::vector<std::pair<const Path*, RoutePtr>> routes;
  feed_.visit([&](Feed::State& state) {
    for (const Heard* device : state.all_heard()) {
      Path& path = paths_[device->number] = std::move(former[device->number]);
      path.label = device->label;
      path.sensor_class = class_of(*device, dataset, coming);
      path.recent = {};
      path.is_relay = device->is_relay();
      path.is_locked = device->locked;
      if (std::exchange(path.given, device->waits().lateness) != path.given)
        path.need = path.advised;
      awaits_a_device_ = awaits_a_device_ || !device->measured() || device->routes().empty();
      for (const RoutePtr& route : device->routes()) {
        routes.emplace_back(&path, route);
        path.recent = std::max(path.recent, route->delay.greatest());
        awaits_a_device_ = awaits_a_device_ || route->state == Route::State::waiting;
      }
      const Measured measured = device->measured() ? Measured::whole : Measured::first_frames;
      if (measured <= path.measured || path.sensor_class.empty() ||
          device->measurement.frames() == 0)
        continue;
      path.measured = measured;
      fresh.emplace_back(&path, device->measurement);
    }
  });
  for (const auto& [path, measurement] : fresh) take(*path, measurement, dataset);
  for (auto& [number, path] : paths_) {
    const Duration lately = advised_for(path.recent);
    if (path.is_steady && (2 * lately <= path.need || (path.recent + lately) / 2 > path.need))
      path.need = std::min(lately, path.advised);
    if (path.given) path.need = *path.given;
  }
  quickened_.clear();
  for (const auto& [path, route] : routes) {
    if (path->sets_lateness() && !path->given && path->need < path->advised)
      quickened_.emplace_back(route, std::max(path->recent, path->need * 2 / 3));
  }
}

bool LatenessFit::is_outgrown() const {
  return std::ranges::any_of(
      quickened_, [](const auto& each) { return each.first->delay.greatest() > each.second; });
}

void LatenessFit::take(Path& path, const Measurement& measurement, const Dataset& dataset) const {
  // One bad clock must not hold everyone's frontier back.
  const Duration middle = measurement.delay(0.5);
  const bool fits_its_class = path.sensor_class != default_class && middle > 0s &&
                              middle <= lateness_of(dataset, path.sensor_class);
  path.is_wild = !settings_.correction_max && (measurement.wild() || middle < -dataset.max_skew);
  if (path.is_wild && !fits_its_class && path.measured == Measured::whole)
    log_wild_clock(path.label, measurement);
  path.is_steady = path.measured == Measured::whole && !measurement.wild() && middle >= 0s;
  path.usual = middle;
  path.greatest = measurement.lateness_needed();
  path.need = path.advised = measurement.lateness_advised();
}

// Of all that is known to write in the default class.
Duration LatenessFit::least_need(const Dataset& dataset) const {
  Duration least = Measurement::delay_max * 2;
  for (const auto& [number, path] : paths_) {
    if (path.sets_lateness() && path.measured == Measured::whole)
      least = std::min(least, path.need);
  }
  for (const auto& [gateway, need] : dataset.lateness_needs) {
    if (gateway != gateway_) least = std::min(least, need);
  }
  return least;
}

// None is beneath a lateness that an operator has set, and none goes by a clock that may be wrong.
// A relay's trip cannot be sent again, so it has all that its class allows.
Heard::Lateness LatenessFit::lateness_of_device(const Path& path, const Dataset& dataset) {
  const bool class_is_set = path.sensor_class != default_class || dataset.lateness_pinned;
  Heard::Lateness lateness{.own = path.given,
                           .of_class = lateness_of(dataset, path.sensor_class),
                           .is_the_operators = path.given || class_is_set,
                           .path = std::min(path.need, path.advised)};
  if (class_is_set) lateness.path = std::min(lateness.path, lateness.of_class);
  if (!lateness.is_the_operators && path.is_locked && path.is_steady && !path.is_relay)
    lateness.own = std::max(path.need, advised_for(path.recent));
  return lateness;
}

void LatenessFit::report(const Dataset& dataset) {
  struct Findings {
    std::string too_slow;
    std::string delays_others;
    std::optional<Duration> class_lateness;
    Heard::Lateness lateness;
  };
  std::map<std::uint64_t, Findings> all;
  const Duration least = least_need(dataset);
  for (auto& [number, path] : paths_) {
    if (path.sensor_class.empty()) continue;
    const bool is_default = path.sensor_class == default_class;
    const Duration lateness = lateness_of(dataset, path.sensor_class);
    Findings& findings = all[number];
    if (!is_default) findings.class_lateness = lateness;
    findings.lateness = lateness_of_device(path, dataset);
    if (path.is_wild) continue;
    const Duration delay = path.need < path.advised ? path.recent : path.greatest;
    if (path.given && path.greatest > *path.given) {
      findings.too_slow = fmt::format(
          "{}, but its `lateness` is {}, so its records go to the late log: raise that, or remove "
          "it",
          describe_slowness(path.greatest), format_duration(*path.given));
    } else if (delay > lateness && (!is_default || dataset.lateness_pinned)) {
      findings.too_slow = fmt::format(
          "{0}, but an operator set the lateness of '{1}' to {2}, so its records go to the late "
          "log: run `freezeframe dataset set {3}{4} --lateness {5}`. Or, so that it delays no "
          "other sensor, put it in a slower class: {6}",
          describe_slowness(delay), is_default ? dataset.name : path.sensor_class,
          format_duration(lateness), dataset.name,
          is_default ? "" : " --class " + path.sensor_class, format_duration(path.need),
          advise_a_class(dataset, delay, path.need));
    } else if (is_default && path.measured == Measured::whole &&
               path.usual >= timing::slow_device_from && delay >= path.usual) {
      const std::string why = fmt::format(
          "{}, and every reader of the default class waits for it. It belongs in a slower class: "
          "{}",
          describe_slowness(delay), advise_a_class(dataset, delay, path.need));
      if (!std::exchange(path.was_called_slow, true))
        log_event(Level::warning, "device_delays_readers", {{"device", path.label}, {"why", why}});
      if (2 * least <= path.need) findings.delays_others = why;
    }
  }
  feed_.visit([&](Feed::State& state) {
    for (Heard* device : state.all_heard()) {
      Findings& findings = all[device->number];
      if (device->too_slow.empty() && !findings.too_slow.empty())
        log_event(Level::error, "device_too_slow",
                  {{"device", device->label}, {"why", findings.too_slow}});
      device->too_slow = std::move(findings.too_slow);
      device->delays_others = std::move(findings.delays_others);
      device->class_lateness = findings.class_lateness;
      device->set_lateness(findings.lateness);
    }
  });
}

Result<> LatenessFit::raise(const Dataset& dataset, const Coming& coming) {
  look(dataset, coming);
  report(dataset);
  const Path* slowest = nullptr;
  for (const auto& [number, path] : paths_) {
    // After a restart the first frames should not have to wait for a little more room.
    const bool will_do = path.measured == Measured::first_frames &&
                         (path.greatest + path.need) / 2 <= dataset.lateness;
    if (path.sets_lateness() && !will_do &&
        path.need > (slowest != nullptr ? slowest->need : dataset.lateness))
      slowest = &path;
  }
  if (slowest == nullptr || dataset.lateness_pinned) return {};
  TRY(admin_.raise_lateness({dataset.name, slowest->need, gateway_}));
  stated_ = slowest->need;
  on_time_from_ = std::max(on_time_from_, steady_now() + slowest->need);
  log_event(Level::info, "lateness_raised",
            {{"dataset", dataset.name},
             {"from", format_duration(dataset.lateness)},
             {"to", format_duration(slowest->need)},
             {"device", slowest->label},
             {"why", describe_slowness(slowest->greatest)}});
  return {};
}

Uptime LatenessFit::restate() {
  const CatalogPtr catalog = admin_.cached();
  const Dataset* dataset = catalog->find(settings_.dataset);
  const Uptime since = std::exchange(needed_less_since_, never);
  // A stop ends every stream, which says nothing of what the next run or the other of a pair needs.
  if (dataset == nullptr || dataset->lateness_pinned || admin_.stale() || feed_.is_closing())
    return never;
  Duration need{};
  for (const auto& [number, path] : paths_) {
    if (path.sets_lateness()) need = std::max(need, path.need);
  }
  const auto own = dataset->lateness_needs.find(gateway_);
  const Duration listed = own != dataset->lateness_needs.end() ? own->second : 0s;
  if (need == listed || need == stated_ || need > dataset->lateness) return never;
  if (need < listed) {
    // Each start measures a little differently, which is not worth a term in every group.
    if (need > listed * 3 / 4) return never;
    // A need that has fallen much further must last in its turn.
    const bool goes_on = since != never && need >= needed_then_ * 3 / 4;
    needed_less_since_ = goes_on ? since : steady_now();
    if (!goes_on) needed_then_ = need;
    const Uptime soonest = needed_less_since_ + timing::lower_lateness_after;
    if (steady_now() < soonest) return soonest;
    if (awaits_a_device_ && steady_now() < needed_less_since_ + timing::unheard_device_awaited)
      return never;
  }
  if (!admin_.change(RaiseLateness{dataset->name, need, gateway_})) return never;
  stated_ = need;
  const CatalogPtr changed = admin_.cached();
  if (const Dataset* after = changed->find(dataset->name);
      after != nullptr && after->lateness < dataset->lateness) {
    log_event(Level::info, "lateness_lowered",
              {{"dataset", dataset->name},
               {"from", format_duration(dataset->lateness)},
               {"to", format_duration(after->lateness)}});
  }
  return never;
}

}  // namespace freezeframe::devices
