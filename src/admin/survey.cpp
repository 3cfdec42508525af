#include "admin/survey.h"

#include "admin/timing.h"
#include "base/fail.h"
#include "directory/placement.h"
#include "directory/reconciler.h"
#include "directory/scope.h"
#include "directory/topology.h"
#include "runtime/clock.h"
#include "runtime/cluster/local_cluster.h"

namespace freezeframe {
namespace {

// With no current catalogue to be had, the directory's own replicas can still say where it is.
void follow_directory(Group& group, const GroupStatus& answers) {
  for (const auto& [node, replica] : answers) {
    if (!replica.config || replica.config->term.counter < group.roster_term) continue;
    group.roster.assign(replica.config->roster.begin(), replica.config->roster.end());
    group.roster_term = replica.config->term.counter;
  }
}

void list_only_the_directory(Survey& survey, const Nodes& nodes) {
  const GroupStatus& answers = survey.status.at(directory_group);
  Group group{.id = directory_group, .state = Group::State::ready};
  std::ranges::copy_if(nodes, std::back_inserter(group.roster),
                       [&](NodeId node) { return !answers.contains(node); });
  survey.directory_is_unheard =
      !group.roster.empty() && std::ranges::none_of(answers, [](const auto& each) {
        return each.second.config.has_value();
      });
  if (!survey.directory_is_unheard) {
    group.roster.assign(nodes.begin(), nodes.end());
    group.roster.resize(std::min(nodes.size(), directory::roster_size));
    follow_directory(group, answers);
  }
  survey.catalog = std::make_shared<Catalog>(Catalog{.groups{{directory_group, group}}});
}

// Where a replica kept us waiting, its peers' answers are old by now. They may have evicted it.
void ask_again_where_one_was_silent(Admin& admin, Survey& survey) {
  std::map<GroupId, Nodes> again;
  for (const auto& [id, group] : survey.catalog->groups) {
    const GroupStatus& status = survey.status[id];
    if (status.size() == replicas_of(group).size()) continue;
    for (const auto& [node, replica] : status) again[id].push_back(node);
  }
  for (auto& [id, status] : admin.ask_replicas(again, AskStatus{}, timing::answer_wait)) {
    survey.status[id] = std::move(status);
  }
}

// For an Admin that holds only some. If the directory is down, the others go unnamed.
void fetch_sensors_told_of(Admin& admin, Survey& survey) {
  std::map<std::string, directory::Wish> wishes;
  for (const GatewayReport& report : survey.reports) {
    std::vector<SensorId>& ids = wishes[report.dataset].ids;
    for (const auto& each : report.rejections) ids.push_back(each.sensor);
    for (const auto& each : report.laggards) ids.push_back(each.sensor);
    for (const auto& each : report.clocks) ids.push_back(each.sensor);
  }
  for (const auto& [id, group] : survey.catalog->groups) {
    const ReplicaStatus* best = best_informed(survey.status[id]);
    if (best == nullptr) continue;
    for (const Absence& absence : best->config->absences) {
      if (!absence.until_record && absence.to == end_of_time)
        std::ranges::copy(absence.sensors, std::back_inserter(wishes[group.dataset].ids));
    }
  }
  for (const auto& [name, wish] : wishes) {
    const Dataset* known = survey.catalog->find(name);
    if (known == nullptr || lacking(*known, wish).empty()) continue;
    const Result<CatalogPtr> wider = admin.catalog_with(name, wish, timing::answer_wait);
    const Dataset* later = wider ? (*wider)->find(name) : nullptr;
    if (later == nullptr || later->life != known->life) continue;
    // The rest must stay as it was when the replicas were asked.
    const auto catalog = std::make_shared<Catalog>(*survey.catalog);
    catalog->datasets.at(name).sensors = later->sensors;
    survey.catalog = catalog;
  }
}

}  // namespace

std::string host_of(const NodeEntry& node, const GroupStatus& answers) {
  std::map<NodeId, NodeFacts> facts;
  for (const auto& [id, answer] : answers) {
    if (answer.node) facts[id] = *answer.node;
  }
  return facts.contains(node.id) ? directory::hosts_of(facts).at(node.id) : node.address.host;
}

std::string version_of(const ReplicaStatus& status) {
  return status.version.empty() ? "0.1.0" : status.version;
}

std::map<GroupId, Nodes> follow_replacements(Survey& survey) {
  std::map<GroupId, Nodes> moved;
  if (survey.has_writer) return moved;
  const auto catalog = std::make_shared<Catalog>(*survey.catalog);
  for (auto& [id, group] : catalog->groups) {
    if (id == directory_group) follow_directory(group, survey.status[id]);
    const ReplicaStatus* best = best_informed(survey.status[id]);
    if (id == directory_group || best == nullptr) continue;
    if (const std::optional<Group> changed = directory::with_roster_of(*best->config, group))
      moved[id] = replicas_of(group = *changed);
  }
  survey.catalog = catalog;
  return moved;
}

Result<Survey> take_survey(Admin& admin) {
  const ClusterFile cluster = TRY(read_cluster_file(admin.cluster().path));
  const Result<CatalogPtr> catalog = admin.catalog();
  if (!catalog && catalog.error().code != ErrorCode::unavailable &&
      catalog.error().code != ErrorCode::lost) {
    return fail(catalog.error());
  }
  Survey survey{.catalog = admin.cached(), .has_writer = !admin.stale()};
  if (survey.has_writer)
    survey.reports = admin.reports(timing::status_patience).value_or(survey.reports);

  std::map<GroupId, Nodes> asked;
  for (const auto& [id, group] : survey.catalog->groups) asked[id] = replicas_of(group);
  Nodes& everyone = asked[directory_group] = {};
  for (const NodeEntry& node : cluster.nodes) everyone.push_back(node.id);
  const Nodes nodes = everyone;
  for (const NodeEntry& each : cluster.collectors) everyone.push_back(each.id);
  survey.status = admin.ask_replicas(asked, AskStatus{}, timing::answer_wait);
  GroupStatus& answers = survey.status[directory_group];
  if (answers.empty() || is_collector(answers.begin()->first)) {
    return fail(admin.explain(
        {ErrorCode::unavailable,
         fmt::format("no node of {} answers; is the cluster running?", cluster.path.string())}));
  }
  for (const NodeEntry& server : cluster.servers()) {
    Survey::Machine& machine =
        (is_collector(server.id) ? survey.collectors : survey.nodes)[server.id];
    machine = {server.address.host, server.address.text(), server.rack,
               answers.contains(server.id)};
    machine.struck = server.struck;
    machine.pid =
        machine.running ? admin.process_of(server.id) : local_process_of(cluster, server.id);
    if (!machine.running) continue;
    machine.version = version_of(answers.at(server.id));
    machine.warnings = answers.at(server.id).warnings;
    machine.facts = answers.at(server.id).node;
  }
  if (survey.catalog->find(directory_group) == nullptr) {
    list_only_the_directory(survey, nodes);
  }
  const std::map<GroupId, Nodes> moved = follow_replacements(survey);
  const Nodes replicas = replicas_of(*survey.catalog->find(directory_group));
  std::erase_if(answers, [&](const auto& each) { return !contains(replicas, each.first); });
  if (!moved.empty()) {
    ClusterStatus again = admin.ask_replicas(moved, AskStatus{}, timing::answer_wait);
    for (const auto& [id, asked_again] : moved) survey.status[id] = std::move(again[id]);
  }
  ask_again_where_one_was_silent(admin, survey);
  survey.taken_at = wall_now();
  fetch_sensors_told_of(admin, survey);
  return survey;
}

}  // namespace freezeframe
