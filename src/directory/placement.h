// Which group takes a sensor, and which nodes take a group.
#pragma once

#include <set>

#include "wire/directory_messages.h"

namespace freezeframe::directory {

constexpr std::size_t roster_size = 3;

// Records a second by which one group may pass the lightest before another is used, when nobody
// says how many the whole dataset will have.
constexpr std::uint64_t group_load_default = 400'000;

// Each gateway costs its group about as much as this many records a second do, however few it
// sends.
constexpr std::uint64_t gateway_load = group_load_default / 100;

// How many runs of the `gateway` command write to each group, going by their sensors' tags.
using GatewayCounts = std::map<GroupId, std::size_t>;
GatewayCounts count_gateways(const Dataset& dataset);

struct OtherRequests {  // As in RegisterSensors.
  std::uint64_t earlier_load = 0;
  std::uint64_t later_load = 0;
};

// A group for each of one writer's new sensors, given their loads. Each group is filled before the
// next is begun, so ids are contiguous, and streams number about groups plus writers. Given the
// `dataset_rate`, a writer with about a group's load or more gets whole groups, while any are left.
// `dataset_rate` and `beside` are as in RegisterSensors. The class must take sensors.
std::vector<GroupId> place_sensors(const Catalog& catalog, const Dataset& dataset,
                                   std::span<const std::uint64_t> loads, double dataset_rate,
                                   const std::vector<GroupId>& beside,
                                   std::string_view sensor_class = default_class,
                                   const GatewayCounts& gateways = {}, Instant now = end_of_time,
                                   OtherRequests others = {});

// Fails unless the dataset has that class, and one of its groups is ready.
Result<> check_takes_sensors(const Catalog& catalog, const Dataset& dataset,
                             std::string_view sensor_class);

// The moves that take these sensors to that class. Those that are in it stay where they are.
Result<std::vector<MoveSensors::Move>> plan_class_change(const Catalog& catalog,
                                                         const Dataset& dataset,
                                                         std::vector<SensorId> sensors,
                                                         std::string_view sensor_class);

// Whether it is of a live dataset, and takes records.
bool is_live(const Catalog& catalog, const Group& group);

// Those that may be given replicas: all that are not drained.
std::set<NodeId> nodes_of(const Catalog& catalog);

// Those that have no replica of a live group, and are not about to get one.
std::set<NodeId> spares_of(const Catalog& catalog);

// All the others.
std::set<NodeId> nodes_in_use(const Catalog& catalog);

// Whether the catalogue lacks the node, or has it in another place.
bool is_news(const Catalog& catalog, const PutNodes::Node& node);

// Rosters for `count` new groups, each as far apart as `candidates` allow. Among nodes that are as
// far, it takes the `preferred`, and then those with the fewest replicas. There must be at least
// three candidates.
std::vector<Nodes> choose_rosters(const Catalog& catalog, const std::set<NodeId>& candidates,
                                  std::size_t count, const std::set<NodeId>& preferred = {});

// The candidate that best joins `others`, by the same rule.
std::optional<NodeId> choose_node(const Catalog& catalog, const std::set<NodeId>& candidates,
                                  const Nodes& others, const std::set<NodeId>& preferred = {});

}  // namespace freezeframe::directory
