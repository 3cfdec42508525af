#include "directory/rebalancing.h"

#include <algorithm>

#include "base/fail.h"
#include "directory/group_loads.h"

namespace freezeframe::directory {
namespace {

using Moves = std::vector<MoveSensors::Move>;

// A little more than placement allows, for whole sensors and for measured rates.
constexpr double unevenness_borne = unevenness_max + 0.075;

// Each group is filled to the mean before the next is begun, so that neighbours stay together.
Moves empty_removed_groups(const Catalog& catalog, const Dataset& dataset,
                           std::string_view sensor_class, Loads& loads) {
  Loads all = dataset.loads;
  std::erase_if(all,
                [&](const auto& each) { return dataset.class_of(each.first) != sensor_class; });
  const std::uint64_t mean = total_of(all) / loads.size();
  Moves moves;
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

bool is_nearly_empty(std::uint64_t load, std::uint64_t mean) { return load < mean / 2; }

bool is_far_off(std::uint64_t load, std::uint64_t mean) {
  return is_nearly_empty(load, mean) ||
         static_cast<double>(load) > static_cast<double>(mean) * unevenness_borne;
}

// Those that are even enough, and that a move would probably give a second writer. One with no
// writer counts too, since its gateway may only be down.
std::set<GroupId> whole_groups(const Loads& loads, const Traffic& traffic) {
  const std::uint64_t mean = total_of(loads) / loads.size();
  std::set<Slot> writers;
  std::set<GroupId> whole;
  for (const auto& [group, load] : loads) {
    const auto found = traffic.writers.find(group);
    const std::set<Slot> own = found != traffic.writers.end() ? found->second : std::set<Slot>();
    writers.insert(own.begin(), own.end());
    if (own.size() <= 1 && !is_far_off(load, mean)) whole.insert(group);
  }
  return writers.size() == 1 ? std::set<GroupId>() : whole;
}

// Groups that are `whole` give only to those that are nearly empty.
void even_out(const Dataset& dataset, Loads loads, const std::set<GroupId>& whole, Moves& moves) {
  if (loads.empty()) return;
  const std::uint64_t mean = total_of(loads) / loads.size();
  // Each move may cost a gateway one more stream, so a group that is nearly even gives nothing.
  std::map<GroupId, std::uint64_t> givers;  // With the load that each keeps.
  const bool one_is_starved = loads[lightest_of(loads)] < mean - mean / 10;
  // A new group among many would get a sliver from each, and so a stream from every gateway, which
  // is more batches than its nodes can take. So there a few neighbours give a tenth or more each.
  const bool slivers = std::ranges::all_of(loads, [&](const auto& each) {
    return each.second <= mean + mean / 10 || whole.contains(each.first);
  });
  std::set<GroupId> nearly_empty;
  for (const auto& [group, load] : loads) {
    if (is_nearly_empty(load, mean)) nearly_empty.insert(group);
    if (load <= (one_is_starved ? mean : mean + mean / 10)) continue;
    givers[group] = slivers || whole.contains(group) ? std::min(mean, load - mean / 10) : mean;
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
    if (whole.contains(sensor->group) && !nearly_empty.contains(taker)) continue;
    from -= load;
    loads[taker] += load;
    moves.push_back({sensor->id, taker});
  }
}

std::vector<const Sensor*> steady_sensors(const Dataset& dataset, std::string_view sensor_class,
                                          const Traffic& traffic) {
  std::vector<const Sensor*> steady;
  for (const SensorId id : traffic.heard) {
    const Sensor* sensor = dataset.find(id);
    if (sensor != nullptr && !sensor->retired && is_steady(sensor->timing.load()) &&
        dataset.class_of(sensor->group) == sensor_class)
      steady.push_back(sensor);
  }
  return steady;
}

// Loads are partly nominal, so even ones can still leave a group with only silent sensors. Such a
// group gets a steady one from the group that has most. Under a short lateness that is worth a
// stream only if these moves are the cause.
void give_each_a_writer(const Dataset& dataset, const Loads& groups,
                        const std::vector<const Sensor*>& steady, Moves& moves) {
  std::map<SensorId, GroupId> moved;
  std::set<GroupId> touched;
  for (const auto& [id, to] : moves) {
    moved[id] = to;
    touched.insert({to, dataset.find(id)->group});
  }
  std::map<GroupId, std::vector<const Sensor*>> held;
  for (const Sensor* sensor : steady)
    held[moved.contains(sensor->id) ? moved[sensor->id] : sensor->group].push_back(sensor);
  for (const auto& [group, load] : groups) {
    if (!held[group].empty() || !(is_long(dataset.lateness_of(group)) || touched.contains(group)))
      continue;
    // Keeping one of its own is better than a move.
    const Sensor* chosen = nullptr;
    std::vector<const Sensor*>* giver = nullptr;
    std::pair<bool, std::size_t> best;
    for (auto& [other, sensors] : held) {
      if (sensors.size() < 2) continue;
      const auto own = std::ranges::find(sensors, group, &Sensor::group);
      if (const std::pair merit(own != sensors.end(), sensors.size()); merit > best) {
        best = merit;
        chosen = merit.first ? *own : sensors.back();
        giver = &sensors;
      }
    }
    if (chosen == nullptr) return;
    std::erase(*giver, chosen);
    std::erase_if(moves, [&](const MoveSensors::Move& move) { return move.sensor == chosen->id; });
    if (chosen->group != group) moves.push_back({chosen->id, group});
  }
}

Moves plan_class(const Catalog& catalog, const Dataset& dataset, std::string_view sensor_class,
                 const Traffic& traffic) {
  Loads loads = loads_of(catalog, dataset, sensor_class);
  if (loads.empty()) return {};  // The class is still being made.
  Moves moves = empty_removed_groups(catalog, dataset, sensor_class, loads);
  const std::set<GroupId> whole = whole_groups(loads, traffic);
  const std::uint64_t mean = total_of(loads) / loads.size();
  Loads to_even = loads;
  if (std::ranges::none_of(loads, [&](const auto& each) { return is_far_off(each.second, mean); }))
    std::erase_if(to_even, [&](const auto& each) { return whole.contains(each.first); });
  even_out(dataset, std::move(to_even), whole, moves);
  give_each_a_writer(dataset, loads, steady_sensors(dataset, sensor_class, traffic), moves);
  return moves;
}

}  // namespace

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

Traffic traffic_of(const ClusterStatus& status, const std::map<SensorId, double>& measured) {
  Traffic traffic;
  for (const auto& [group, replicas] : status) {
    const ReplicaStatus* best = best_informed(replicas);
    if (best == nullptr) continue;
    for (const Stream& stream : best->config->streams) {
      if (stream.writer_holds_frontier()) traffic.writers[group].insert(stream.slot);
    }
  }
  for (const auto& [sensor, rate] : measured) {
    if (rate > 0) traffic.heard.insert(sensor);
  }
  return traffic;
}

Result<Moves> plan_rebalance(const Catalog& catalog, const Dataset& dataset,
                             const Traffic& traffic) {
  if (dataset.archive || dataset.state != Dataset::State::open) {
    return fail(ErrorCode::invalid, "'{}' is not an open live dataset", dataset.name);
  }
  Moves moves;
  for (const LatenessClass& each : dataset.all_classes())
    std::ranges::copy(plan_class(catalog, dataset, each.name, traffic), std::back_inserter(moves));
  return moves;
}

Result<> check_can_keep_busy(const Catalog& catalog, const Dataset& dataset,
                             std::string_view sensor_class, std::size_t new_groups,
                             const Traffic& traffic) {
  const std::size_t steady = steady_sensors(dataset, sensor_class, traffic).size();
  const std::size_t groups = loads_of(catalog, dataset, sensor_class).size() + new_groups;
  if (steady == 0 || steady >= groups) return {};
  return fail(
      ErrorCode::unsafe,
      "class '{}' would have {} groups, and only {} of its sensors report steadily. A group "
      "with no writer makes every picture wait out the lateness, so add the sensors first",
      sensor_class, groups, steady);
}

}  // namespace freezeframe::directory
