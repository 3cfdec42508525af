#include "class_moves.h"

#include <thread>

#include "admin/directory_link.h"
#include "freezeframe/gateway.h"
#include "runtime/clock.h"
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

// A writer fetches the catalogue each second, and may first have a backlog to log.
constexpr Duration class_change_wait = 10s;
constexpr Duration look_at_moves_every = 100ms;

// Of each sensor's latest move, as far as the groups that answer show. `ids` are sorted.
std::map<SensorId, SensorNote::Move> read_notes(Admin& admin, DirectoryLink& link,
                                                const Catalog& catalog, const Dataset& dataset,
                                                const std::vector<SensorId>& ids) {
  std::map<GroupId, Nodes> groups;
  for (const SensorId id : ids) {
    for (const GroupId group : dataset.find(id)->former_groups)
      groups[group] = replicas_of(*catalog.find(group));
  }
  std::map<SensorId, SensorNote::Move> notes;
  for (const auto& [group, status] : admin.ask_replicas(groups, AskStatus{}, timing::answer_wait)) {
    for (const auto& [node, replica] : status) {
      if (!replica.config) continue;
      const AskTails ask{.term = replica.config->term, .sensors = ids};
      const Tails tails = link.ask_tails(group, node, ask, timing::answer_wait).value_or(Tails());
      for (const SensorTail& tail : tails.tails) {
        if (tail.move &&
            (!notes.contains(tail.sensor) || notes[tail.sensor].after < tail.move->after))
          notes[tail.sensor] = *tail.move;
      }
    }
  }
  return notes;
}

}  // namespace

Result<> await_class_changes(const OperatorOptions& options, Admin& admin,
                             const std::string& dataset, std::vector<SensorId> ids) {
  const CatalogPtr catalog = admin.cached();
  const Dataset& known = *TRY(catalog->dataset(dataset));
  DirectoryLink link(admin.cluster(),
                     TRY(EventLoop::create(admin.cluster(), {.role = Role::writer})));
  std::ranges::sort(ids);
  for (const Uptime deadline = steady_now() + class_change_wait;;) {
    const bool is_last = steady_now() >= deadline;
    const auto notes = read_notes(admin, link, *catalog, known, ids);
    std::erase_if(ids, [&](SensorId id) {
      const Sensor& sensor = *known.find(id);
      const GroupId group = notes.contains(id) ? notes.at(id).group : sensor.home();
      return sensor.retired || known.archive ||
             known.class_of(group) == known.class_of(sensor.group);
    });
    if (ids.empty()) return {};
    if (is_last) break;
    std::this_thread::sleep_for(look_at_moves_every);
    carry_out_moves(options, admin, dataset, ids);  // A writer may have ended.
  }
  return fail(
      ErrorCode::unavailable,
      "the change of class is in the catalogue, but the writers of {} of the sensors, such as "
      "'{}', have not carried it out, so their records still go to the old class. `status` "
      "shows whether a writer or a group is held up. A writer of release 0.6.0 never moves a "
      "sensor to a quicker class: upgrade it, or stop it and repeat this command",
      ids.size(), known.find(ids.front())->name);
}

void carry_out_moves(const OperatorOptions& options, Admin& admin, const std::string& dataset,
                     const std::vector<SensorId>& ids) {
  const Result<> moved =
      adopt_briefly(options.cluster, dataset, stranded_among(admin, dataset, ids));
  if (!moved)
    fmt::print(stderr, "The move is left to their next writer: {}.\n", moved.error().message);
}

}  // namespace freezeframe
