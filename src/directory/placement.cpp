#include "directory/placement.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"
#include "base/fail.h"
#include "directory/group_loads.h"
#include "directory/node_choice.h"

namespace freezeframe::directory {
namespace {

constexpr double whole_writers_per_group = 4;

// P10. A group of a slow class joins with every instant sealed, so for one lateness it would reject
// records that the class's older groups take.
Loads without_new_groups(Loads loads, const Dataset& dataset, Instant now) {
  constexpr Duration made_within = std::chrono::seconds(1);
  const auto sealed = [&](GroupId group) {
    const auto found = dataset.idle_until.find(group);
    return found != dataset.idle_until.end() ? found->second : beginning_of_time;
  };
  Instant oldest = end_of_time;
  for (const auto& [group, load] : loads) oldest = std::min(oldest, sealed(group));
  std::erase_if(loads, [&](const auto& each) {
    return sealed(each.first) >
           std::max(oldest + made_within, now - dataset.lateness_of(each.first) - made_within);
  });
  return loads;
}

// How far a group is filled before the next is begun. With no `dataset_rate` it is not an even
// share of `total`, which creeps up with each writer and would spread each over every group.
std::uint64_t fill_level(const Loads& loads, std::uint64_t total, double dataset_rate) {
  if (dataset_rate < 1) return loads.at(lightest_of(loads)) + group_load_default;
  // Groups that are above the mean keep their loads, and the others share what is left.
  std::vector<std::uint64_t> sorted;
  for (const auto& [group, load] : loads) sorted.push_back(load);
  std::ranges::sort(sorted);
  for (; sorted.size() > 1 && sorted.back() <= total && sorted.back() > total / sorted.size();
       sorted.pop_back()) {
    total -= sorted.back();
  }
  return (total + sorted.size() - 1) / sorted.size();
}

// Groups over which a large writer's sensors are spread, until each has the same load.
struct Share {
  std::vector<GroupId> groups;
  double level = 0;
};

// The writer takes as many vacant groups as bring it nearest to the load that those must have on
// average, so that one writer's rounding is made up for by the next. Where too few are vacant, it
// takes the fewest of the lightest that keep the level within `level_max`.
Share share_for(const Loads& filled, std::uint64_t load, std::uint64_t total, double level_max,
                std::optional<GroupId> begun) {
  const auto is_vacant = [&](GroupId group) {
    return group == begun || filled.at(group) <= total / filled.size() / 10;
  };
  std::vector<GroupId> groups;
  std::size_t vacant = 0;
  std::uint64_t for_vacant = total;
  for (const auto& [group, has] : filled) {
    groups.push_back(group);
    vacant += is_vacant(group) ? 1 : 0;
    for_vacant -= is_vacant(group) ? 0 : std::min(has, for_vacant);
  }
  std::ranges::stable_sort(
      groups, {}, [&](GroupId group) { return std::pair(group != begun, filled.at(group)); });
  const auto own = static_cast<double>(load + (begun ? filled.at(*begun) : 0));
  const double fair = std::round(static_cast<double>(vacant) * own /
                                 std::max(static_cast<double>(for_vacant), own));
  Share share;
  for (const GroupId group : groups) {
    share.groups.push_back(group);
    load += filled.at(group);
    const auto count = static_cast<double>(share.groups.size());
    share.level = static_cast<double>(load) / count;
    if (count >= fair && share.level <= level_max) break;
  }
  return share;
}

std::vector<GroupId> deal_out(const Loads& filled, std::span<const std::uint64_t> loads,
                              const Share& share) {
  const auto room_in = [&](GroupId group) {
    return std::max(share.level - static_cast<double>(filled.at(group)), 0.0);
  };
  std::vector<GroupId> placed;
  placed.reserve(loads.size());
  auto group = share.groups.begin();
  double room = room_in(*group);
  for (const std::uint64_t load : loads) {
    const bool has_any = !placed.empty() || filled.at(*group) > 0;
    if (has_any && room < static_cast<double>(load) / 2 && group + 1 != share.groups.end())
      room += room_in(*++group);
    room -= static_cast<double>(load);
    placed.push_back(*group);
  }
  return placed;
}

// While the lateness is long and the dataset is light, each group with no steady sensor is given a
// share. A heavy dataset is still filling its groups, and spreading it would only multiply the
// streams.
std::vector<GroupId> groups_to_start(const Dataset& dataset, const Loads& filled,
                                     std::span<const std::uint64_t> loads, std::uint64_t total) {
  const auto steady = static_cast<std::size_t>(std::ranges::count_if(loads, is_steady));
  if (steady == 0 || !is_long(dataset.lateness_of(filled.begin()->first)) ||
      total >= group_load_default) {
    return {};
  }
  Loads idle = filled;
  for (const Sensor& sensor : dataset.sensors) {
    if (!sensor.retired && is_steady(sensor.timing.load())) idle.erase(sensor.group);
  }
  std::vector<GroupId> groups;  // One for each sensor.
  for (const auto& [group, load] : idle) {
    groups.insert(groups.end(), std::max(steady / filled.size(), 1UL), group);
  }
  return groups;
}

}  // namespace

GatewayCounts count_gateways(const Dataset& dataset) {
  std::set<std::pair<GroupId, std::string_view>> streams;
  for (const SensorId id : dataset.device_sensors) {
    const Sensor& sensor = *dataset.find(id);
    const auto tag = std::ranges::find(sensor.tags, std::string_view("gateway"), &Tag::key);
    if (!sensor.retired && tag != sensor.tags.end()) streams.insert({sensor.group, tag->value});
  }
  GatewayCounts counts;
  for (const auto& [group, gateway] : streams) ++counts[group];
  return counts;
}

std::vector<GroupId> place_sensors(const Catalog& catalog, const Dataset& dataset,
                                   std::span<const std::uint64_t> loads, double dataset_rate,
                                   const std::vector<GroupId>& beside,
                                   std::string_view sensor_class, const GatewayCounts& gateways,
                                   Instant now, OtherRequests others) {
  Loads filled = without_new_groups(loads_of(catalog, dataset, sensor_class), dataset, now);
  CHECK(!filled.empty(), "sensors are placed only in a class that has a ready group");
  if (loads.empty()) return {};
  const std::uint64_t to_place = std::accumulate(loads.begin(), loads.end(), std::uint64_t{0});
  const std::uint64_t total = dataset_rate < 1
                                  ? total_of(filled) + to_place
                                  : std::max(total_of(filled) + to_place + others.later_load,
                                             static_cast<std::uint64_t>(dataset_rate));
  const std::vector<GroupId> to_start =
      dataset_rate < 1 ? groups_to_start(dataset, filled, loads, total) : std::vector<GroupId>();
  for (const auto& [group, count] : gateways) {
    if (filled.contains(group)) filled[group] += count * gateway_load;
  }
  const double mean = static_cast<double>(total) / static_cast<double>(filled.size());
  const auto whole_list = static_cast<double>(others.earlier_load + to_place + others.later_load);
  // Each group that a writer is spread over costs it a stream, so only a small one fills a gap.
  const bool fits_beside = others.earlier_load == 0 && !beside.empty() &&
                           filled.contains(beside[0]) &&
                           static_cast<double>(filled.at(beside[0])) + whole_list <= mean;
  const bool stays_whole = whole_list * unevenness_max >= mean ||
                           (whole_list * whole_writers_per_group >= mean && !fits_beside);
  if (dataset_rate >= 1 && stays_whole) {
    const bool goes_on = others.earlier_load > 0 && !beside.empty() && filled.contains(beside[0]);
    // Whole sensors may have left the groups of the earlier requests a little short.
    const double slack = goes_on ? static_cast<double>(std::ranges::max(loads)) : 0;
    return deal_out(
        filled, loads,
        share_for(filled, to_place + others.later_load, total, mean * unevenness_max + slack,
                  goes_on ? std::optional(beside[0]) : std::nullopt));
  }
  std::size_t started = 0;
  std::uint64_t level = 0;
  std::vector<GroupId> placed;
  placed.reserve(loads.size());
  for (const std::uint64_t load : loads) {
    const auto has_room = [&](GroupId group) {
      const auto found = filled.find(group);
      return found != filled.end() && found->second + (load + 1) / 2 <= level;
    };
    if (is_steady(load) && started < to_start.size()) {
      placed.push_back(to_start[started++]);
    } else if (!placed.empty() && has_room(placed.back())) {
      placed.push_back(placed.back());
    } else {
      level = fill_level(filled, total, dataset_rate);
      const auto used = std::ranges::find_if(beside, has_room);
      placed.push_back(used != beside.end() ? *used : lightest_of(filled));
    }
    filled[placed.back()] += load;
  }
  return placed;
}

Result<> check_takes_sensors(const Catalog& catalog, const Dataset& dataset,
                             std::string_view sensor_class) {
  TRY(dataset.lateness_of_class(sensor_class));
  if (!loads_of(catalog, dataset, sensor_class).empty()) return {};
  return fail(ErrorCode::unavailable, "class '{}' is still being made; see `status`", sensor_class);
}

Result<std::vector<MoveSensors::Move>> plan_class_change(const Catalog& catalog,
                                                         const Dataset& dataset,
                                                         std::vector<SensorId> sensors,
                                                         std::string_view sensor_class) {
  TRY(check_takes_sensors(catalog, dataset, sensor_class));
  std::erase_if(sensors, [&](SensorId id) {
    return dataset.class_of(dataset.find(id)->group) == sensor_class;
  });
  std::vector<std::uint64_t> loads;
  loads.reserve(sensors.size());
  for (const SensorId id : sensors) loads.push_back(dataset.find(id)->timing.load());
  std::vector<MoveSensors::Move> moves;
  for (const GroupId group : place_sensors(catalog, dataset, loads, 0, {}, sensor_class))
    moves.push_back({sensors[moves.size()], group});
  return moves;
}

bool is_live(const Catalog& catalog, const Group& group) {
  const Dataset* dataset = catalog.find(group.dataset);
  return dataset != nullptr && !dataset->archive && !group.removed;
}

std::set<NodeId> nodes_of(const Catalog& catalog) {
  std::set<NodeId> nodes;
  for (const auto& [node, rack] : catalog.racks) {
    if (!catalog.drained.contains(node)) nodes.insert(nodes.end(), node);
  }
  return nodes;
}

std::set<NodeId> spares_of(const Catalog& catalog) {
  std::set<NodeId> spares = nodes_of(catalog);
  for (const auto& [id, group] : catalog.groups) {
    if (!is_live(catalog, group)) continue;
    for (const NodeId node : group.roster) spares.erase(node);
    if (group.replacement) spares.erase(group.replacement->joining);
  }
  return spares;
}

std::set<NodeId> nodes_in_use(const Catalog& catalog) {
  std::set<NodeId> nodes = nodes_of(catalog);
  for (const NodeId spare : spares_of(catalog)) nodes.erase(spare);
  return nodes;
}

bool is_news(const Catalog& catalog, const PutNodes::Node& node) {
  const auto known = catalog.racks.find(node.id);
  return known == catalog.racks.end() || known->second != node.rack ||
         node.drained == !catalog.drained.contains(node.id) ||
         (node.drained && !node.for_now && catalog.drained_for_now.contains(node.id)) ||
         (!node.host.empty() && node.host != catalog.host_of(node.id));
}

std::vector<Nodes> choose_rosters(const Catalog& catalog, const std::set<NodeId>& candidates,
                                  std::size_t count, const std::set<NodeId>& preferred) {
  CHECK(candidates.size() >= roster_size, "too few nodes for a roster");
  NodeChooser chooser(catalog);
  const std::vector<NodeId> listed(candidates.begin(), candidates.end());
  std::vector<Nodes> rosters(count);
  for (Nodes& roster : rosters) {
    while (roster.size() < roster_size) {
      roster.push_back(*chooser.best_to_join(catalog, listed, preferred, roster));
      chooser.count_replica_on(roster.back());
    }
  }
  return rosters;
}

std::optional<NodeId> choose_node(const Catalog& catalog, const std::set<NodeId>& candidates,
                                  const Nodes& others, const std::set<NodeId>& preferred) {
  const std::vector<NodeId> listed(candidates.begin(), candidates.end());
  return NodeChooser(catalog).best_to_join(catalog, listed, preferred, others);
}

}  // namespace freezeframe::directory
