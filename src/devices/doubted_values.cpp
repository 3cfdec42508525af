#include "devices/doubted_values.h"

#include "base/codec.h"
#include "formats/characters.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::devices {

namespace fs = std::filesystem;

DoubtedValues::DoubtedValues(const std::vector<fs::path>& folders, Feed& feed) : feed_(feed) {
  for (const fs::path& folder : folders) {
    const Result<std::string> text = read_whole_file(paths_.emplace_back(folder / "doubts"));
    if (!text) continue;
    if (auto left = deserialize<std::vector<Pending>>(formats::as_bytes(*text)))
      std::ranges::move(*left, std::back_inserter(pending_));
    changed_ = true;
  }
}

void DoubtedValues::collect() {
  feed_.visit([this](Feed::State& state) {
    std::vector<MisreadSpan> found = state.bus.take_misread_spans();
    for (const auto& device : state.devices)
      std::ranges::move(std::exchange(device->misread_spans, {}), std::back_inserter(found));
    for (MisreadSpan& misread : found) pending_.push_back({std::move(misread)});
    changed_ = changed_ || !found.empty() || !state.clock_doubts.empty();
    for (const auto& [sensor, from, to, life] : std::exchange(state.clock_doubts, {}))
      pending_.push_back({{.span = {from, to}}, sensor, life});
  });
}

void DoubtedValues::note_collected_kept() {
  feed_.visit([](Feed::State& state) { state.has_unkept_doubts = !state.clock_doubts.empty(); });
}

Result<> DoubtedValues::store() {
  const std::lock_guard lock(mutex_);
  collect();
  if (!changed_) return {};
  if (!pending_.empty())
    TRY(replace_whole_file(paths_.back(), formats::as_text(serialize(pending_))));
  std::error_code error;
  for (const fs::path& path : paths_) {
    if (pending_.empty() || path != paths_.back()) fs::remove(path, error);
  }
  changed_ = false;
  note_collected_kept();
  return {};
}

bool DoubtedValues::any() {
  const std::lock_guard lock(mutex_);
  collect();
  return !pending_.empty();
}

bool DoubtedValues::awaits_a_sensor(const PmuFacts& pmu) {
  return feed_.visit([&](Feed::State& state) {
    return std::ranges::any_of(state.router.routes(), [&](const RoutePtr& route) {
      return route->state == Route::State::waiting && is_same(route->pmu.spec, pmu.spec);
    });
  });
}

// The PMU may have changed sensors within the span, as at a reload that renames it.
void DoubtedValues::find_sensors(const Dataset& dataset, const SensorChooser& chooser) {
  for (Pending& each : std::exchange(pending_, {})) {
    const bool needs_them =
        (!each.sensor || each.life != dataset.life) && !each.misread.pmu.spec.channels.empty();
    const auto found = needs_them ? chooser.all_sensors_of(each.misread.pmu) : std::set<SensorId>();
    for (const SensorId sensor : found) pending_.push_back({each.misread, sensor, dataset.life});
    changed_ = changed_ || !found.empty();
    if (found.empty()) pending_.push_back(std::move(each));
  }
}

std::vector<SensorSpec> DoubtedValues::lacking_in(const Dataset& dataset, bool is_latest,
                                                  const SensorChooser& chooser) {
  std::map<SensorId, SensorSpec> specs;
  const std::lock_guard lock(mutex_);
  find_sensors(dataset, chooser);
  const auto is_done = [&](const Pending& each) {
    if (!each.sensor || each.life != dataset.life) {
      const bool was_known_by_id = each.misread.pmu.spec.channels.empty();
      return is_latest && (was_known_by_id || !awaits_a_sensor(each.misread.pmu));
    }
    const Sensor* sensor = dataset.find(*each.sensor);
    if (sensor == nullptr) return false;
    if (doubts_all_of(sensor->tags, each.misread.span)) return true;
    const SensorSpec as_it_is{sensor->name, sensor->schema->channels, sensor->tags};
    add_doubt(specs.try_emplace(sensor->id, as_it_is).first->second.tags, each.misread.span);
    return false;
  };
  for (Pending& each : std::exchange(pending_, {})) {
    if (is_done(each)) {
      changed_ = true;
    } else {
      pending_.push_back(std::move(each));
    }
  }
  if (pending_.empty()) note_collected_kept();  // The disk may be failing.
  std::vector<SensorSpec> all;
  all.reserve(specs.size());
  for (auto& [sensor, spec] : specs) all.push_back(std::move(spec));
  return all;
}

}  // namespace freezeframe::devices
