#include "devices/gap_check.h"

#include "base/fail.h"
#include "devices/timing.h"
#include "directory/origins.h"
#include "formats/recording.h"

namespace freezeframe::devices {

bool GapCheck::finds_none(Instant from, Instant to) {
  if (reading_.valid()) {
    if (reading_.wait_for(0s) != std::future_status::ready) return false;
    const Result<bool> found = reading_.get();
    const bool may_pass = !found && (found.error().code == ErrorCode::unavailable ||
                                     found.error().code == ErrorCode::unstable);
    if (!may_pass) has_none_ = found.value_or(false);
  }
  if (std::exchange(span_, {from, to}) != std::pair(from, to)) has_none_.reset();
  if (!has_none_) reading_ = std::async(std::launch::async, &GapCheck::read, this, from, to);
  return has_none_.value_or(false);
}

Result<bool> GapCheck::read(Instant from, Instant to) const {
  const std::unique_ptr<Reader> reader = TRY(Reader::connect(cluster_file_, dataset_, 1));
  const CatalogView catalog = TRY(reader->catalog_at(to));
  std::vector<SensorId> sensors;
  for (const Sensor& sensor : catalog.dataset->sensors) {
    if (gateways_.contains(std::string(formats::tag_in(sensor.tags, gateway_tag))))
      sensors.push_back(sensor.id);
  }
  if (sensors.empty()) return false;
  const Gaps found = TRY(reader->gaps(from, to, {.sensors = std::move(sensors)},
                                      {.budget = timing::directory_patience}));
  return found.gaps.empty() && !found.in_doubt;
}

}  // namespace freezeframe::devices
