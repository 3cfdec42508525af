#include "client/sensor_marks.h"

#include "base/fail.h"

namespace freezeframe::gateway {

Result<> register_marks(Admin& admin, const Dataset& dataset, std::vector<SensorSpec> specs) {
  const auto retired = std::ranges::partition(
      specs, [&](const SensorSpec& spec) { return !dataset.find(spec.name)->retired; });
  for (const std::vector<SensorSpec>& some :
       {std::vector(specs.begin(), retired.begin()), std::vector(retired.begin(), retired.end())}) {
    if (!some.empty()) TRY(admin.register_sensors(dataset.name, some, 0, &dataset));
  }
  return {};
}

}  // namespace freezeframe::gateway
