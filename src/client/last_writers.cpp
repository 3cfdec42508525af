#include "client/last_writers.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

using Who = LastWriters::Who;

// A lone replica may have missed the term in which another writer came.
const Config* config_of_a_majority(const GroupStatus& replicas) {
  const ReplicaStatus* best = best_informed(replicas);
  if (best == nullptr) return nullptr;
  const auto& roster = best->config->roster;
  const auto answered = std::ranges::count_if(roster, [&](NodeId node) {
    return replicas.contains(node) && is_verified(replicas.at(node));
  });
  return 2 * answered > std::ssize(roster) ? &*best->config : nullptr;
}

Who writer_of(const Stream& stream, const std::string& slot) {
  return stream.owner.starts_with(slot + " (process ") ? Who::this_slot : Who::another;
}

// An absence begins at the last seal of the stream that left it. Once the config has forgotten that
// stream, the sensors have long had no writer, if the absence still goes on.
Who writer_before(const Absence& absence, const Config& config, const std::string& slot) {
  if (absence.until_record) return Who::another;
  Who who = absence.to == end_of_time ? Who::this_slot : Who::another;
  for (const Stream& stream : config.streams) {
    if (!stream.closed || stream.side || stream.cut.seal != absence.from) continue;
    who = writer_of(stream, slot);
    if (who == Who::this_slot) break;
  }
  return who;
}

}  // namespace

LastWriters::LastWriters(const ClusterStatus& status, const std::string& slot) {
  for (const auto& [group, replicas] : status) {
    const Config* config = config_of_a_majority(replicas);
    if (config == nullptr) continue;
    std::map<SensorId, Who>& shown = shown_[group];
    for (const Absence& absence : config->absences) {
      const Who who = writer_before(absence, *config, slot);
      for (const SensorId sensor : absence.sensors) shown[sensor] = who;
    }
    for (const Stream& stream : config->streams) {
      const Who who = writer_of(stream, slot);
      for (const SensorId sensor : stream.claims) shown[sensor] = who;
    }
  }
}

// A former group counts only if the later ones show nothing, as before a move is carried out.
Who LastWriters::of(const Sensor& sensor) const {
  std::vector<GroupId> groups{sensor.group};
  groups.insert(groups.end(), sensor.former_groups.rbegin(), sensor.former_groups.rend());
  for (const GroupId group : groups) {
    const auto shown = shown_.find(group);
    if (shown == shown_.end()) return Who::unknown;
    if (const auto last = shown->second.find(sensor.id); last != shown->second.end())
      return last->second;
  }
  return Who::another;
}

}  // namespace freezeframe::gateway
