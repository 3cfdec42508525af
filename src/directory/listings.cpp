#include "directory/listings.h"

#include <algorithm>

namespace freezeframe::directory {
namespace {

// 64 kB, which holds up nothing else on the link.
constexpr std::ptrdiff_t runs_per_message = 4096;

}  // namespace

bool lacks_listing(const GroupStatus& status, const Dataset& dataset) {
  return std::ranges::any_of(status, [&](const auto& each) {
    const std::optional<Listed>& told = each.second.listed;
    return is_verified(each.second) && told &&
           (told->described < dataset.sensors.size() ||
            told->groups.size() < dataset.groups.size());
  });
}

Listed Listings::next_for(NodeId node, const GroupStatus& status, const Dataset& dataset) {
  Listed listed{dataset.sensors.size(), dataset.groups};
  const auto replica = status.find(node);
  if (replica == status.end() || !replica->second.listed) return listed;
  // A replica keeps the longest list that it has had. Sending it to all would cost the square of
  // the groups.
  if (replica->second.listed->groups == listed.groups) listed.groups = {};
  const std::uint64_t described = replica->second.listed->described;
  if (described >= listed.sensors) return listed;
  const std::vector<LayoutRun>& runs = runs_of(dataset);
  const auto first = run_of(runs, static_cast<SensorId>(described));
  const auto end = first + std::min(runs.end() - first, runs_per_message);
  listed.described = end == runs.end() ? listed.sensors : raw(end->first);
  listed.layouts.assign(first, end);
  return listed;
}

const std::vector<LayoutRun>& Listings::runs_of(const Dataset& dataset) {
  auto& [runs, sensors] = layouts_[dataset.name];
  for (const Schema* last = nullptr; sensors < dataset.sensors.size(); ++sensors) {
    const Schema* schema = dataset.sensors[sensors].schema.get();
    if (std::exchange(last, schema) == schema) continue;
    const LayoutTag tag = tag_of(schema->layout);
    if (runs.empty() || runs.back().tag != tag) runs.push_back({SensorId{sensors}, tag});
  }
  return runs;
}

}  // namespace freezeframe::directory
