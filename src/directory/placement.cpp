#include "directory/placement.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/fail.h"
#include "directory/topology.h"

namespace freezeframe::directory {
namespace {

using Loads = std::map<GroupId, std::uint64_t>;
using ReplicaCounts = std::map<NodeId, std::size_t>;

// Of the groups that may take sensors.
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

std::uint64_t total_of(const Loads& loads) {
  std::uint64_t total = 0;
  for (const auto& [group, load] : loads) total += load;
  return total;
}

bool is_steady(std::uint64_t load) { return load > 1; }

GroupId lightest_of(const Loads& loads) {
  return std::ranges::min_element(loads, {}, &Loads::value_type::second)->first;
}

// How far a group is filled before the next is begun. With no `dataset_rate` it is not an even
// share of `total`, which creeps up with each writer and would spread each over every group.
std::uint64_t fill_level(const Loads& loads, std::uint64_t total, double dataset_rate) {
  if (dataset_rate < 1) return loads.at(lightest_of(loads)) + group_load_default;
  total = std::max(total, static_cast<std::uint64_t>(dataset_rate));
  return (total + loads.size() - 1) / loads.size();
}

// A group in which nothing reports steadily cannot seal early, so every picture waits out the whole
// lateness there. While that is long and the dataset is light, each such group is given a share.
// A heavy dataset is still filling its groups, and spreading it would only multiply the streams.
std::vector<GroupId> groups_to_start(const Dataset& dataset, const Loads& filled,
                                     std::span<const std::uint64_t> loads, std::uint64_t total) {
  const auto steady = static_cast<std::size_t>(std::ranges::count_if(loads, is_steady));
  if (steady == 0 || dataset.lateness_of(filled.begin()->first) <= DatasetHead().lateness ||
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

// Each group is filled to the mean before the next is begun, so that neighbours stay together.
std::vector<MoveSensors::Move> empty_removed_groups(const Catalog& catalog, const Dataset& dataset,
                                                    std::string_view sensor_class, Loads& loads) {
  Loads all = dataset.loads;
  std::erase_if(all,
                [&](const auto& each) { return dataset.class_of(each.first) != sensor_class; });
  const std::uint64_t mean = total_of(all) / loads.size();
  std::vector<MoveSensors::Move> moves;
  GroupId taker = lightest_of(loads);
  for (const Sensor& sensor : dataset.sensors) {
    const Group* group = catalog.find(sensor.group);
    if (group == nullptr || !group->removed || group->sensor_class != sensor_class) continue;
    const std::uint64_t load = sensor.retired ? 0 : sensor.timing.load();
    if (loads[taker] + load / 2 >= mean) taker = lightest_of(loads);
    loads[taker] += load;
    moves.push_back({sensor.id, taker});
  }
  return moves;
}

ReplicaCounts count_replicas(const Catalog& catalog) {
  ReplicaCounts counts;
  for (const auto& [id, group] : catalog.groups) {
    // The directory is too light to count. So `live` begins on the first nodes, beside it.
    if (id == directory_group) continue;
    for (const NodeId node : group.roster) ++counts[node];
    if (group.replacement) ++counts[group.replacement->joining];
  }
  return counts;
}

// The nodes that are in a group with any of these.
std::set<NodeId> partners_of(const Catalog& catalog, const Nodes& nodes) {
  std::set<NodeId> partners;
  for (const auto& [id, group] : catalog.groups) {
    if (id != directory_group &&
        std::ranges::find_first_of(group.roster, nodes) != group.roster.end())
      partners.insert(group.roster.begin(), group.roster.end());
  }
  return partners;
}

std::optional<NodeId> best_to_join(const Catalog& catalog, const Topology& topology,
                                   const std::set<NodeId>& candidates,
                                   const std::set<NodeId>& preferred, const Nodes& others,
                                   ReplicaCounts& counts) {
  // Nodes that stand in for preferred ones come from different groups, each of which can then move
  // to a preferred one that was left out.
  const std::set<NodeId> partners = preferred.empty() ? preferred : partners_of(catalog, others);
  using Cost = std::tuple<Crowding, bool, std::size_t, bool>;
  std::optional<Cost> least;
  std::vector<NodeId> equals;
  for (const NodeId node : candidates) {
    if (contains(others, node)) continue;
    const bool stands_in = !preferred.contains(node);
    const Cost cost(topology.crowding_beside(node, span_of(others)), stands_in, counts[node],
                    stands_in && partners.contains(node));
    if (!least || cost < *least) {
      least = cost;
      equals.clear();
    }
    if (cost == *least) equals.push_back(node);
  }
  // Take from the site, then the rack, and then the host, that has most left. Otherwise the last
  // groups would find all the free nodes in one place.
  for (const Domain domain : {Domain::site, Domain::rack, Domain::host}) {
    std::map<std::uint64_t, std::size_t> left;
    std::size_t most = 0;
    for (const NodeId node : equals) most = std::max(most, ++left[topology.place_of(node, domain)]);
    std::erase_if(equals,
                  [&](NodeId node) { return left[topology.place_of(node, domain)] < most; });
  }
  return equals.empty() ? std::nullopt : std::optional(equals.front());
}

}  // namespace

GatewayCounts count_gateways(const Dataset& dataset) {
  std::set<std::pair<GroupId, std::string_view>> streams;
  for (const Sensor& sensor : dataset.sensors) {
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
                                   Instant now) {
  Loads filled = without_new_groups(loads_of(catalog, dataset, sensor_class), dataset, now);
  CHECK(!filled.empty(), "sensors are placed only in a class that has a ready group");
  const std::uint64_t total = std::accumulate(loads.begin(), loads.end(), total_of(filled));
  const std::vector<GroupId> to_start =
      dataset_rate < 1 ? groups_to_start(dataset, filled, loads, total) : std::vector<GroupId>();
  for (const auto& [group, count] : gateways) {
    if (filled.contains(group)) filled[group] += count * gateway_load;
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

Dataset with_rates(Dataset dataset, const std::map<SensorId, double>& measured) {
  dataset.loads.clear();
  for (std::size_t id = 0; id < dataset.sensors.size(); ++id) {
    Sensor& sensor = dataset.sensors.edit(id);
    if (const auto rate = measured.find(sensor.id); rate != measured.end()) {
      sensor.timing.rate = std::max(sensor.timing.rate, rate->second);
    }
    if (!sensor.retired) dataset.loads[sensor.group] += sensor.timing.load();
  }
  return dataset;
}

namespace {

std::vector<MoveSensors::Move> even_out(const Catalog& catalog, const Dataset& dataset,
                                        std::string_view sensor_class) {
  Loads loads = loads_of(catalog, dataset, sensor_class);
  if (loads.empty()) return {};  // The class is still being made.
  std::vector<MoveSensors::Move> moves =
      empty_removed_groups(catalog, dataset, sensor_class, loads);
  const std::uint64_t mean = total_of(loads) / loads.size();
  // Each move may cost a gateway one more stream, so a group that is nearly even gives nothing.
  std::map<GroupId, std::uint64_t> givers;  // With the load that each keeps.
  const bool one_is_starved = loads[lightest_of(loads)] < mean - mean / 10;
  // A new group among many would get a sliver from each, and so a stream from every gateway, which
  // is more batches than its nodes can take. So there a few neighbours give a tenth each.
  const bool slivers =
      std::ranges::all_of(loads, [&](const auto& each) { return each.second <= mean + mean / 10; });
  for (const auto& [group, load] : loads) {
    if (load <= (one_is_starved ? mean : mean + mean / 10)) continue;
    givers[group] = slivers ? load - mean / 10 : mean;
  }
  std::vector<const Sensor*> movable;
  for (const Sensor& sensor : dataset.sensors) {
    if (!sensor.retired && givers.contains(sensor.group)) movable.push_back(&sensor);
  }
  // The busiest first, for the fewest moves. Equals stay in id order, so neighbours stay together.
  std::ranges::stable_sort(movable, std::greater(),
                           [](const Sensor* sensor) { return sensor->timing.load(); });
  GroupId taker = lightest_of(loads);
  for (const Sensor* sensor : movable) {
    const std::uint64_t load = sensor->timing.load();
    std::uint64_t& from = loads[sensor->group];
    if (from < givers[sensor->group] + load / 2 + 1) continue;
    if (loads[taker] + load / 2 >= mean) {
      taker = lightest_of(loads);
      if (slivers && (givers.contains(taker) || loads[taker] >= mean - mean / 10)) break;
    }
    if (loads[taker] + load >= from) continue;
    from -= load;
    loads[taker] += load;
    moves.push_back({sensor->id, taker});
  }
  return moves;
}

}  // namespace

Result<std::vector<MoveSensors::Move>> plan_rebalance(const Catalog& catalog,
                                                      const Dataset& dataset) {
  if (dataset.archive || dataset.state != Dataset::State::open) {
    return fail(ErrorCode::invalid, "'{}' is not an open live dataset", dataset.name);
  }
  std::vector<MoveSensors::Move> moves;
  for (const LatenessClass& each : dataset.all_classes())
    std::ranges::copy(even_out(catalog, dataset, each.name), std::back_inserter(moves));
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
  ReplicaCounts counts = count_replicas(catalog);
  const Topology topology(catalog);
  std::vector<Nodes> rosters(count);
  for (Nodes& roster : rosters) {
    while (roster.size() < roster_size) {
      roster.push_back(*best_to_join(catalog, topology, candidates, preferred, roster, counts));
      ++counts[roster.back()];
    }
  }
  return rosters;
}

std::optional<NodeId> choose_node(const Catalog& catalog, const std::set<NodeId>& candidates,
                                  const Nodes& others, const std::set<NodeId>& preferred) {
  ReplicaCounts counts = count_replicas(catalog);
  return best_to_join(catalog, Topology(catalog), candidates, preferred, others, counts);
}

}  // namespace freezeframe::directory
