#include "class_moves.h"

#include "freezeframe/gateway.h"
#include "stream/opening.h"

namespace freezeframe {
namespace {

// Those of the sensors whose last move was to another class, and that no stream has where they
// were.
std::vector<SensorId> stranded_among(Admin& admin, const std::string& name,
                                     std::vector<SensorId> ids) {
  const CatalogPtr catalog = admin.cached();
  const Dataset& dataset = *catalog->find(name);
  std::map<GroupId, Nodes> groups;
  std::erase_if(ids, [&](SensorId id) {
    const Sensor& sensor = *dataset.find(id);
    if (sensor.retired || sensor.former_groups.empty() ||
        dataset.class_of(sensor.former_groups.back()) == dataset.class_of(sensor.group))
      return true;
    for (const GroupId group : sensor.former_groups)
      groups[group] = replicas_of(*catalog->find(group));
    groups[sensor.group] = replicas_of(*catalog->find(sensor.group));
    return false;
  });
  if (ids.empty()) return ids;
  for (const auto& [group, status] : admin.ask_replicas(groups, AskStatus{}, timing::answer_wait)) {
    const ReplicaStatus* best = best_informed(status);
    if (best == nullptr) continue;
    std::erase_if(ids, [&](SensorId id) { return claimant_of(*best->config, id) != nullptr; });
  }
  return ids;
}

Result<> adopt_briefly(const std::string& cluster, const std::string& dataset,
                       const std::vector<SensorId>& ids) {
  if (ids.empty()) return {};
  const auto writer = TRY(Gateway::open(cluster, {.dataset = dataset}));
  TRY(writer->adopt(ids));
  TRY(writer->wait_until_ready());
  return writer->finish();
}

}  // namespace

void carry_out_moves(const OperatorOptions& options, Admin& admin, const std::string& dataset,
                     const std::vector<SensorId>& ids) {
  const Result<> moved =
      adopt_briefly(options.cluster, dataset, stranded_among(admin, dataset, ids));
  if (!moved)
    fmt::print(stderr, "The move is left to their next writer: {}.\n", moved.error().message);
}

}  // namespace freezeframe
