#include "import/kindred_class.h"

namespace freezeframe {
namespace {

std::string_view series_of(std::string_view name) { return name.substr(0, name.rfind('/')); }

std::string_view measurement_of(std::string_view name) {
  return name.substr(0, name.find_first_of(",/"));
}

}  // namespace

KindredClass::KindredClass(const Dataset& dataset, const std::vector<std::string>& amended)
    : dataset_(dataset) {
  if (dataset.classes.empty()) return;
  for (const Sensor& sensor : dataset.sensors) {
    add(sensor, by_series_[series_of(sensor.name)]);
    add(sensor, by_measurement_[measurement_of(sensor.name)]);
  }
  for (const std::string& name : amended) {
    if (const Sensor* sensor = dataset.find(name)) add(*sensor, of_amended_);
  }
}

void KindredClass::add(const Sensor& sensor, std::string_view& slowest) const {
  const auto lateness_of = [&](std::string_view name) {
    return dataset_.lateness_of_class(name).value_or(Duration());
  };
  const std::string_view its = dataset_.class_of(sensor.group);
  if (slowest.empty() || lateness_of(its) > lateness_of(slowest)) slowest = its;
}

std::string KindredClass::of(std::string_view name) const {
  if (const auto found = by_series_.find(series_of(name)); found != by_series_.end())
    return std::string(found->second);
  const auto found = by_measurement_.find(measurement_of(name));
  return std::string(of_amended_.empty() && found != by_measurement_.end() ? found->second
                                                                           : of_amended_);
}

}  // namespace freezeframe
