#include "devices/device_wishes.h"

#include "formats/c37/capture.h"
#include "formats/c37/data.h"

namespace freezeframe::devices {

directory::Wish wish_for_own(const GatewaySettings& settings,
                             const std::set<std::string>& gateways) {
  directory::Wish wish{.device_words{gateways.begin(), gateways.end()}};
  for (const DeviceSettings& device : settings.devices) {
    if (!device.formerly.empty()) wish.device_words.push_back(device.formerly);
  }
  return wish;
}

directory::Wish wish_for_heard(const Dataset& dataset, std::span<const PmuFacts* const> pmus) {
  directory::Wish wish = directory::wish_for_kin(dataset);
  std::map<std::string, std::size_t> askers;
  const auto add = [&](const SensorSpec& spec) {
    wish.device_words.insert(wish.device_words.end(), {spec.installation.station, spec.name});
    ++askers[spec.name];
  };
  for (const PmuFacts* pmu : pmus) {
    add(pmu->spec);
    if (pmu->by_config2) add(*pmu->by_config2);
  }
  // Each may take a number that is free, and any sensor may have one of them.
  for (auto [name, free] : askers) {
    for (std::size_t number = 1; free > 0; ++number) {
      wish.names.push_back(formats::c37::numbered_name(name, number));
      if (dataset.find(wish.names.back()) == nullptr) --free;
    }
  }
  return wish;
}

}  // namespace freezeframe::devices
