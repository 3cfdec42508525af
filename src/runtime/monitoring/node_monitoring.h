// A node's metrics, health and log, all drawn from what its replicas say of themselves.
#pragma once

#include "runtime/monitoring/metrics.h"
#include "wire/group_messages.h"

namespace freezeframe {

using NodeStatus = std::map<GroupId, ReplicaStatus>;

void add_node_metrics(Metrics& metrics, const NodeStatus& status);
void add_lag_metrics(Metrics& metrics, const std::map<GroupId, LagHistogram>& lags);
void add_spread_metrics(Metrics& metrics, const std::vector<CrowdedGroups>& crowded,
                        const std::optional<Survival>& survival);

// Well unless a replica has failed, is full, lacks a majority or is still recovering. A learner
// keeps every batch and can be swapped in at once, so it counts as well.
Result<> node_health(const NodeStatus& status);

// Logs each replica whose role, trouble or members differ.
void log_changes(const NodeStatus& before, const NodeStatus& after);

}  // namespace freezeframe
