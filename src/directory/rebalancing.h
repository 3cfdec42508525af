// Which sensors to move, so that groups are evenly busy.
#pragma once

#include <set>

#include "directory/health.h"
#include "wire/directory_messages.h"

namespace freezeframe::directory {

// The dataset as if each sensor's nominal rate were at least the one measured.
Dataset with_rates(Dataset dataset, const std::map<SensorId, double>& measured);

// What is being written now, as far as that is known.
struct Traffic {
  std::map<GroupId, std::set<Slot>> writers;
  std::set<SensorId> heard;  // These have recent records.
};

Traffic traffic_of(const ClusterStatus& status, const std::map<SensorId, double>& measured = {});

// Few moves that bring the loads of each class's groups close to even. They leave no sensor in a
// removed group, and no group without a writer if the class has enough sensors that report
// steadily. A group that one writer has to itself keeps its sensors, unless some load is far off.
Result<std::vector<MoveSensors::Move>> plan_rebalance(const Catalog& catalog,
                                                      const Dataset& dataset,
                                                      const Traffic& traffic = {});

// Fails if some sensors of the class report steadily, but too few for each group to get one.
Result<> check_can_keep_busy(const Catalog& catalog, const Dataset& dataset,
                             std::string_view sensor_class, std::size_t new_groups,
                             const Traffic& traffic);

}  // namespace freezeframe::directory
