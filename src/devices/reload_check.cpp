#include "devices/reload_check.h"

#include "devices/sensor_choice.h"
#include "directory/names.h"
#include "directory/registration.h"

namespace freezeframe::devices {
namespace {

// A route that is not shut, and what it would become.
struct Outlook {
  RoutePtr route;
  std::optional<SensorId> sensor;
  bool regular = false;
  PmuFacts facts;

  bool changes() const { return !is_same(route->pmu.spec, facts.spec); }
};

std::set<std::string> classes_of(const GatewaySettings& settings) {
  std::set<std::string> classes;
  for (const DeviceSettings& each : settings.devices) classes.insert(each.sensor_class);
  for (const TapSettings& each : settings.taps) classes.insert(each.sensor_class);
  classes.erase("");
  return classes;
}

Result<> check_classes(const GatewaySettings& running, const GatewaySettings& changed,
                       const Dataset* dataset) {
  const std::set<std::string> had = classes_of(running);
  for (const std::string& name : classes_of(changed)) {
    if (dataset != nullptr) {
      TRY(dataset->lateness_of_class(name));
    } else if (!had.contains(name) && name != default_class) {
      return fail(ErrorCode::unavailable,
                  "it cannot tell whether there is a class '{}' until the directory answers", name);
    }
  }
  return {};
}

// The entry that takes that one's place: itself, or else a new one of its protocol.
const TapSettings* successor_of(const TapSettings& tap, const GatewaySettings& running,
                                const GatewaySettings& changed) {
  const TapSettings* found = nullptr;
  for (const TapSettings& each : changed.taps) {
    if (each.label() == tap.label()) return &each;
    if (found == nullptr && each.protocol == tap.protocol &&
        std::ranges::count(running.taps, each.label(), &TapSettings::label) == 0)
      found = &each;
  }
  return found;
}

// One that is added may come later. One that replaces another must be there.
Result<> check_interfaces(const GatewaySettings& running, const GatewaySettings& changed) {
  for (const TapSettings& tap : running.taps) {
    const TapSettings* next = successor_of(tap, running, changed);
    if (next != nullptr && find_interface(tap.interface)) TRY(find_interface(next->interface));
  }
  return {};
}

bool describe_alike(const DeviceSettings& one, const DeviceSettings& other) {
  const auto of = [](const DeviceSettings& each) {
    return std::tie(each.name, each.tags, each.clock, each.path_delay, each.sensor_class);
  };
  return of(one) == of(other) && one.label() == other.label();
}

template <class Facts>
void add_outlook(std::vector<Outlook>& all, const RoutePtr& route, const Facts& facts) {
  const bool admitted = route->state == Route::State::admitted;
  if (admitted || route->state == Route::State::waiting)
    all.push_back(
        {route, admitted ? std::optional(route->sensor) : std::nullopt, route->regular, facts()});
}

// Each device's next entry, by its present label. One has moved if another names it in `formerly`,
// or if it alone is replaced by one other.
std::map<std::string, const DeviceSettings*> next_entries(const GatewaySettings& running,
                                                          const GatewaySettings& changed) {
  std::set<std::string> gone;
  for (const DeviceSettings& each : running.devices) gone.insert(each.label());
  std::map<std::string, const DeviceSettings*> next;
  std::vector<const DeviceSettings*> added;
  for (const DeviceSettings& each : changed.devices) {
    gone.erase(each.label()) > 0 ? void(next[each.label()] = &each) : added.push_back(&each);
  }
  if (gone.size() == 1 && added.size() == 1) next[*gone.begin()] = added.front();
  for (const DeviceSettings* each : added) {
    if (gone.contains(each->formerly)) next[each->formerly] = each;
  }
  return next;
}

// A device at a time, since a visit holds up the gateway.
std::vector<Outlook> look_ahead(const GatewaySettings& running, const GatewaySettings& changed,
                                Feed& feed) {
  const auto listed = next_entries(running, changed);
  std::vector<Outlook> all;
  const std::size_t count = feed.visit([](Feed::State& state) { return state.devices.size(); });
  for (std::size_t index = 0; index < count; ++index) {
    feed.visit([&](Feed::State& state) {
      Device& device = *state.devices[index];
      const auto next = listed.find(device.label);
      if (next == listed.end() || !device.config) return;
      const bool alike = describe_alike(device.settings, *next->second);
      const std::size_t pmus = std::min(device.routes().size(), device.config->pmus.size());
      for (std::size_t place = 0; place < pmus; ++place) {
        const RoutePtr& route = device.routes()[place];
        add_outlook(all, route,
                    [&] { return alike ? route->pmu : device.facts_with(*next->second, place); });
      }
    });
  }
  feed.visit([&](Feed::State& state) {
    for (const HeardStream* heard : state.bus.streams()) {
      const TapSettings* next = successor_of(heard->tap().settings, running, changed);
      if (next != nullptr && !heard->routes().empty())
        add_outlook(all, heard->routes().front(), [&] { return heard->facts_with(*next); });
    }
  });
  return all;
}

// By the rules that `Admission` and the directory would apply.
Result<> check_sensors(const std::vector<Outlook>& all, SensorChooser chooser,
                       const Catalog& catalog, const Dataset& dataset) {
  for (const Outlook& each : all) {
    const Sensor* sensor = each.sensor && !each.changes() ? dataset.find(*each.sensor) : nullptr;
    if (sensor != nullptr) chooser.reserve(sensor->name, each.facts.device, true);
  }
  RegisterSensors change{dataset.name};
  for (const Outlook& each : all) {
    if (!each.changes()) continue;
    SensorChooser::Choice choice = chooser.choose(each.facts, each.regular, true);
    if (choice.retired && !each.sensor) continue;
    if (choice.retired)
      choice.refusal = fmt::format("the sensor '{}' is retired; `sensors --restore` undoes that",
                                   each.facts.spec.name);
    if (!choice.refusal.empty())
      return fail(ErrorCode::invalid, "{}: {}", each.facts.device, choice.refusal);
    change.sensors.push_back(std::move(choice.spec));
  }
  const auto decided = directory::decide_registration(catalog, dataset, change);
  if (!decided && decided.error().code == ErrorCode::invalid) return fail(decided.error());
  return {};
}

}  // namespace

Result<> check_reload(const GatewaySettings& running, GatewaySettings changed, Feed& feed,
                      const Catalog& catalog, const std::set<std::string>& names) {
  const Dataset* dataset = catalog.find(running.dataset);
  TRY(check_classes(running, changed, dataset));
  TRY(check_interfaces(running, changed));
  const std::vector<Outlook> all = look_ahead(running, changed, feed);
  for (const Outlook& each : all) {
    if (each.changes()) TRY(directory::check_sensor(each.facts.spec));
  }
  if (dataset == nullptr) return {};
  changed.gateway = running.gateway;
  return check_sensors(all, SensorChooser(*dataset, changed, names), catalog, *dataset);
}

}  // namespace freezeframe::devices
