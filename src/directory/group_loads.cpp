#include "directory/group_loads.h"

#include <algorithm>

namespace freezeframe::directory {

Loads loads_of(const Catalog& catalog, const Dataset& dataset, std::string_view sensor_class) {
  Loads loads;
  for (const GroupId id : dataset.groups_in(sensor_class)) {
    const Group* group = catalog.find(id);
    if (group == nullptr || group->state != Group::State::ready || group->removed) continue;
    const auto load = dataset.loads.find(id);
    loads[id] = load == dataset.loads.end() ? 0 : load->second;
  }
  return loads;
}

std::uint64_t total_of(const Loads& loads) {
  std::uint64_t total = 0;
  for (const auto& [group, load] : loads) total += load;
  return total;
}

GroupId lightest_of(const Loads& loads) {
  return std::ranges::min_element(loads, {}, &Loads::value_type::second)->first;
}

}  // namespace freezeframe::directory
