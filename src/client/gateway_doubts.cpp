#include "client/gateway_doubts.h"

#include <map>

#include "client/doubt_tag.h"
#include "client/sensor_marks.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::gateway {

void tell_of_doubts(Admin& admin, const std::string& dataset, std::vector<ClockDoubt>& doubts) {
  const CatalogPtr catalog = admin.cached();
  const Dataset* known = catalog->find(dataset);
  if (doubts.empty() || known == nullptr || admin.stale()) return;
  std::map<SensorId, SensorSpec> lacking;
  std::erase_if(doubts, [&](const ClockDoubt& doubt) {
    const Sensor* sensor = known->find(doubt.sensor);
    const DoubtedSpan span{doubt.from, doubt.to};
    if (sensor == nullptr || doubts_all_of(sensor->tags, span)) return true;
    const SensorSpec as_it_is{sensor->name, sensor->schema->channels, sensor->tags};
    add_doubt(lacking.try_emplace(sensor->id, as_it_is).first->second.tags, span);
    return false;
  });
  std::vector<SensorSpec> specs;
  specs.reserve(lacking.size());
  for (auto& [sensor, spec] : lacking) specs.push_back(std::move(spec));
  if (specs.empty()) return;
  const Result<> told = register_marks(admin, *known, std::move(specs));
  if (told) return doubts.clear();
  log_event(Level::warning, "sensor_not_updated", {{"why", told.error().message}});
}

void keep_doubts(const Dataset& dataset, std::vector<SensorSpec>& specs) {
  for (SensorSpec& spec : specs) {
    const Sensor* sensor = spec.tags.empty() ? nullptr : dataset.find(spec.name);
    if (sensor != nullptr) freezeframe::keep_doubts(spec.tags, sensor->tags);
  }
}

}  // namespace freezeframe::gateway
