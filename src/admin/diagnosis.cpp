#include "admin/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/clock_report.h"
#include "admin/draining.h"
#include "admin/sensor_listing.h"
#include "admin/timing.h"
#include "base/fail.h"
#include "directory/ability.h"
#include "directory/placement.h"
#include "directory/replacements.h"
#include "directory/vacancy.h"
#include "group/unfetched.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration forecast_max = 24h * 365 * 10;
constexpr Duration warn_of_full_disk = 24h * 7;
constexpr std::size_t worst_clocks_shown = 8;

// Beyond the lateness. An idle group's frontier trails by up to two of its steps.
constexpr Duration behind_from = 250ms;

// A frontier whose speed is within this of the clock's neither gains nor loses.
constexpr double speed_margin = 0.05;

// Some sensor is always the last to report. Within the lateness that is no fault.
bool waits_on_time(const Dataset& dataset, const GroupDiagnosis& group) {
  return group.holdup && group.holdup->kind == Holdup::Kind::sensor &&
         group.lag.value_or(24h) < dataset.lateness_of(group.id);
}

GroupDiagnosis diagnose_group(const Survey& survey, const Group& group) {
  const GroupStatus& status = survey.status.at(group.id);
  GroupDiagnosis diagnosis{.id = group.id,
                           .frontier = frontier_of(status),
                           .holdup = holdup_of(survey, group),
                           .replacement = group.replacement,
                           .removed = group.removed,
                           .short_of_copies = short_span_of(group, status)};
  if (survey.directory_is_unheard) return diagnosis;
  Nodes roster(group.roster.begin(), group.roster.end());
  if (const ReplicaStatus* best = best_informed(status)) {
    diagnosis.epoch = {best->config->term, best->view};
    diagnosis.members = best->view.members;
    diagnosis.has_writer =
        std::ranges::any_of(best->config->streams, &Stream::writer_holds_frontier);
    roster = best->config->replicas();
    if (best->config->settings.kind == DatasetKind::live &&
        diagnosis.frontier > beginning_of_time) {
      diagnosis.lag = lag_of(status);
      for (const auto& [node, replica] : status) {
        if (is_verified(replica) && replica.frontier == diagnosis.frontier &&
            replica.frontier_speed)
          diagnosis.speed = replica.frontier_speed;
      }
    }
  }
  for (const NodeId node : roster) {
    if (!contains(diagnosis.members, node)) diagnosis.learners.push_back(node);
  }
  return diagnosis;
}

std::string_view state_in(const Group& group, const GroupStatus& status, NodeId node) {
  const auto found = status.find(node);
  if (found == status.end()) return "down";
  if (found->second.role == ReplicaStatus::Role::failed) return "failed";
  if (group.replacement && group.replacement->joining == node) return "joining";
  if (!is_verified(found->second)) return "recovering";
  return contains(best_informed(status)->view.members, node) ? "member" : "learner";
}

// How a node's replicas will grow. The log is bounded, so only blocks count.
struct Growth {
  double bytes_per_second = 0;
  double bytes_to_come = 0;  // Infinite without a retention limit.
};

void add_growth(Growth& growth, const ReplicaStatus& replica) {
  if (!replica.config || replica.config->settings.kind != DatasetKind::live) return;
  const double rate = replica.growth;
  if (rate <= 0) return;
  std::optional<Duration> retention = replica.config->settings.retention;
  const std::optional<Duration>& local = replica.config->settings.tier.local_retention;
  if (local && replica.tier && replica.tier->trouble.empty())
    retention = std::min(*local, retention.value_or(*local));
  growth.bytes_per_second += rate;
  growth.bytes_to_come +=
      retention ? std::max(0.0, rate * Seconds(*retention).count() - double(replica.stored_bytes))
                : std::numeric_limits<double>::infinity();
}

// Nodes on one host with about as much free space are taken to share a disk.
void forecast_disks(std::vector<NodeDiagnosis>& nodes, std::map<NodeId, Growth>& growth) {
  for (NodeDiagnosis& node : nodes) {
    if (!node.free_bytes || node.state == "full") continue;
    const auto free = static_cast<double>(*node.free_bytes);
    Growth total;
    for (const NodeDiagnosis& other : nodes) {
      if (!other.free_bytes || other.machine.host != node.machine.host ||
          std::abs(static_cast<double>(*other.free_bytes) - free) > free / 20) {
        continue;
      }
      total.bytes_per_second += growth[other.id].bytes_per_second;
      total.bytes_to_come += growth[other.id].bytes_to_come;
    }
    if (total.bytes_to_come > free &&
        free < total.bytes_per_second * Seconds(forecast_max).count()) {
      node.full_in = std::chrono::duration_cast<Duration>(Seconds(free / total.bytes_per_second));
    }
  }
}

std::vector<NodeDiagnosis> diagnose_nodes(const Survey& survey, const std::string& dataset) {
  std::map<NodeId, NodeDiagnosis> by_id;
  // With no catalogue, a node that seems spare may hold a group's last copy.
  const bool has_catalog = survey.has_writer || !survey.catalog->datasets.empty();
  const std::string_view unplaced = has_catalog ? "spare" : "unknown";
  for (const auto& [id, machine] : survey.nodes) {
    by_id[id] = {id, machine, machine.running ? unplaced : "down"};
  }
  std::map<NodeId, Growth> growth;
  for (const auto& [id, group] : survey.catalog->groups) {
    const GroupStatus& status = survey.status.at(id);
    for (const NodeId node : replicas_of(group)) {
      const auto known = by_id.find(node);
      if (known == by_id.end()) continue;
      NodeDiagnosis& diagnosis = known->second;
      // Its part in this dataset says most, and then its part in any other.
      if ((group.dataset == dataset && diagnosis.state != "full") || diagnosis.state == unplaced) {
        diagnosis.state = state_in(group, status, node);
      }
      const auto replica = status.find(node);
      if (replica == status.end() || !replica->second.config) continue;
      diagnosis.stored_bytes += replica->second.stored_bytes;
      // A finished archive measures it seldom.
      if (replica->second.free_bytes > 0 &&
          (!diagnosis.free_bytes || !replica->second.config->finished())) {
        diagnosis.free_bytes = replica->second.free_bytes;
      }
      if (replica->second.full) diagnosis.state = "full";
      add_growth(growth[node], replica->second);
    }
  }
  std::vector<NodeDiagnosis> nodes;
  nodes.reserve(by_id.size());
  for (auto& [id, diagnosis] : by_id) {
    diagnosis.drained = survey.catalog->drained.contains(id);
    if (diagnosis.drained && diagnosis.state == unplaced) diagnosis.state = "drained";
    nodes.push_back(std::move(diagnosis));
  }
  forecast_disks(nodes, growth);
  return nodes;
}

void warn_of_groups(const Survey& survey, Diagnosis& diagnosis) {
  std::set<std::pair<std::string, bool>> troubled_tiers;
  for (const auto& [id, group] : survey.catalog->groups) {
    const std::optional<Holdup> holdup = holdup_of(survey, group);
    if (holdup && !diagnosis.stopped && group.state != Group::State::forming &&
        lacks_majority(group, survey.status.at(id)) && unasked_replicas(survey, group).empty())
      diagnosis.stopped = id;
    const bool shown = diagnosis.held_by && diagnosis.held_by->group == id;
    const bool on_time =
        holdup && holdup->kind == Holdup::Kind::sensor &&
        waits_on_time(*survey.catalog->find(group.dataset), diagnose_group(survey, group));
    if (holdup && !shown && !on_time && holdup->kind != Holdup::Kind::archive) {
      diagnosis.warnings.push_back(holdup->why);
    }
    for (const auto& [node, replica] : survey.status.at(id)) {
      // One outage troubles every replica, and one line for each tier says as much. Only the
      // directory knows why there are no cuts.
      if (replica.tier && !replica.tier->trouble.empty() &&
          troubled_tiers.emplace(replica.tier->url, id == directory_group).second) {
        diagnosis.warnings.push_back(fmt::format("node {}, in {}: {}", raw(node),
                                                 describe_group(id), replica.tier->trouble));
      }
      if (replica.trouble.empty() || (holdup && holdup->kind == Holdup::Kind::disk)) continue;
      diagnosis.warnings.push_back(
          fmt::format("node {}, in {}: {}", raw(node), describe_group(id), replica.trouble));
    }
    for (const NodeId node : group.roster) {
      if (!is_lagging(survey.status.at(id), node)) continue;
      diagnosis.warnings.push_back(
          fmt::format("node {} is too slow for {}, which mostly goes on without it. A spare "
                      "replaces it if that lasts",
                      raw(node), describe_group(id)));
    }
    if (const std::optional<ShortSpan> span = short_span_of(group, survey.status.at(id)))
      diagnosis.warnings.push_back(describe_short_span(id, *span));
    if (group.replacement) {
      const auto& [leaving, joining, cause] = *group.replacement;
      diagnosis.warnings.push_back(fmt::format(
          "{} is replacing node {} with node {}{}", describe_group(id), raw(leaving), raw(joining),
          cause == Group::Replacement::Cause::spread ? ", to spread the copies" : ""));
    }
  }
}

// A peer that is down has a warning of its own.
void warn_of_cut_links(const Survey& survey, Diagnosis& diagnosis) {
  std::map<NodeId, Nodes> unheard;
  for (const auto& [id, status] : survey.status) {
    for (const auto& [node, replica] : status) {
      for (const NodeId peer : unheard_by(replica)) {
        const auto other = status.find(peer);
        if (other != status.end() && is_verified(other->second) && !contains(unheard[node], peer))
          unheard[node].push_back(peer);
      }
    }
  }
  for (const auto& [node, peers] : unheard) {
    diagnosis.warnings.push_back(
        fmt::format("node {} does not hear {}; check the network between them", raw(node),
                    describe_nodes(peers)));
  }
}

// A node that has lost its disk is a member of its live groups long before it has its archives.
void warn_of_missing_replicas(const Survey& survey, Diagnosis& diagnosis) {
  std::map<NodeId, std::vector<GroupId>> missing;
  for (const auto& [id, group] : survey.catalog->groups) {
    if (group.state == Group::State::forming || survey.catalog->is_restoring(group)) continue;
    for (const auto& [node, replica] : survey.status.at(id)) {
      const bool is_blank = replica.role == ReplicaStatus::Role::absent ||
                            (replica.role == ReplicaStatus::Role::recovering && !replica.intact);
      if (is_blank && std::ranges::count(group.roster, node) > 0) missing[node].push_back(id);
    }
  }
  for (const auto& [node, groups] : missing) {
    diagnosis.warnings.push_back(
        fmt::format("node {} has yet to get its copy of {}{}", raw(node), describe_group(groups[0]),
                    groups.size() > 1 ? fmt::format(" and of {} more", groups.size() - 1) : ""));
  }
}

std::string fate_of_dead_replicas(const Survey& survey) {
  const std::optional<Duration>& after = survey.catalog->replace_after;
  const auto is_running = [&](NodeId node) {
    return survey.nodes.contains(node) && survey.nodes.at(node).running;
  };
  if (!survey.has_writer) return "no replica is replaced while the directory is down";
  if (!after)
    return "no spare will take a dead replica's place, because of `replace --after never`";
  std::set<NodeId> running = directory::nodes_of(*survey.catalog);
  std::erase_if(running, std::not_fn(is_running));
  RoomForACopy room;
  for (const auto& [node, machine] : survey.nodes) {
    if (machine.facts) room.free_bytes[node] = machine.facts->free_bytes;
  }
  directory::ReplacementPlanner planner(*survey.catalog, running, room);
  const bool has_a_spare = std::ranges::any_of(directory::spares_of(*survey.catalog), is_running);
  Duration wait = *after;
  for (const auto& [id, group] : survey.catalog->groups) {
    const GroupStatus& status = survey.status.at(id);
    const auto dead =
        std::ranges::find_if(group.roster, [&](NodeId node) { return !status.contains(node); });
    if (dead == group.roster.end()) continue;
    wait = std::min(wait, directory::vote_wait(*survey.catalog, group));
    planner.fit_to(id, status);
    if (group.replacement || planner.choose(*survey.catalog, group, *dead)) continue;
    if (!has_a_spare) return "no spare will take a dead replica's place, because none is running";
    return fmt::format("no spare will take a dead replica's place in {}, because none has room",
                       describe_group(id));
  }
  return fmt::format("{} takes a dead replica's place after {}, if its group has two others",
                     has_a_spare ? "a spare" : "a node in use", format_duration(wait));
}

void warn_of_silent_nodes(const Survey& survey, Diagnosis& diagnosis) {
  std::set<NodeId> holders;
  for (const auto& [id, group] : survey.catalog->groups) {
    for (const NodeId node : replicas_of(group)) holders.insert(node);
  }
  Nodes down;
  Nodes down_and_empty;
  Nodes to_strike;
  for (const NodeDiagnosis& node : diagnosis.nodes) {
    if (node.state != "down") continue;
    const bool is_empty = !holders.contains(node.id);
    if (is_empty && !node.machine.struck && survey.has_writer) to_strike.push_back(node.id);
    if (is_empty && (node.drained || node.machine.struck)) continue;
    (holders.contains(node.id) || !survey.has_writer ? down : down_and_empty).push_back(node.id);
  }
  if (!down.empty()) {
    diagnosis.warnings.push_back(
        fmt::format("no answer from {}; {}", describe_nodes(down), fate_of_dead_replicas(survey)));
  }
  if (!down_and_empty.empty()) {
    diagnosis.warnings.push_back(
        fmt::format("no answer from {}; no replica is there", describe_nodes(down_and_empty)));
  }
  const bool may_have_the_only_copy =
      std::ranges::any_of(survey.catalog->groups, [&](const auto& each) {
        const std::optional<ShortSpan> span =
            short_span_of(each.second, survey.status.at(each.first));
        return span && span->copies == 0;
      });
  // I6. A canvass does without one node, and no more.
  if (to_strike.size() > 1 && !may_have_the_only_copy) {
    diagnosis.warnings.push_back(fmt::format(
        "a group that lost a disk in a power cut would wait for {}; run `freezeframe strike` on "
        "those that are gone for good",
        describe_nodes(to_strike)));
  }
}

// Nothing inside virtual machines shows that they share a server.
void note_unlabelled_hosts(const Survey& survey, Diagnosis& diagnosis) {
  const auto is_unlabelled = [](const auto& each) {
    const Survey::Machine& machine = each.second;
    return machine.running && (machine.rack.empty() || machine.rack == machine.host);
  };
  if (diagnosis.survival.now < Loss::host || std::ranges::none_of(survey.nodes, is_unlabelled))
    return;
  diagnosis.notes.emplace_back(
      "hosts with no rack label are taken to be separate servers. If some are virtual machines on "
      "one server, give those the same label");
}

void warn_of_drains(const Survey& survey, Diagnosis& diagnosis) {
  const std::size_t left = count_groups_on(*survey.catalog, survey.catalog->drained);
  if (left == 0) return;
  const Result<> possible = check_can_drain(survey);
  diagnosis.warnings.push_back(possible
                                   ? fmt::format("groups left to move off drained nodes: {}", left)
                                   : "a drain waits: " + possible.error().message);
}

// It looks like a spare, but would never be used.
void warn_of_strange_nodes(const Survey& survey, Diagnosis& diagnosis) {
  Nodes strange;
  for (const NodeDiagnosis& node : diagnosis.nodes) {
    if (node.state == "spare" && !survey.catalog->racks.contains(node.id))
      strange.push_back(node.id);
  }
  if (strange.empty() || !survey.has_writer) return;
  diagnosis.warnings.push_back(
      fmt::format("the directory does not know of {}; run `freezeframe init HOSTS --create`",
                  describe_nodes(strange)));
}

void warn_of_filling_disks(Diagnosis& diagnosis) {
  const NodeDiagnosis* first_full = nullptr;
  for (const NodeDiagnosis& node : diagnosis.nodes) {
    if (node.full_in && (first_full == nullptr || node.full_in < first_full->full_in)) {
      first_full = &node;
    }
  }
  if (first_full != nullptr && first_full->full_in < warn_of_full_disk) {
    diagnosis.warnings.push_back(
        fmt::format("the disk of node {} fills in {}; set a retention, or add groups",
                    raw(first_full->id), describe_duration(*first_full->full_in)));
  }
}

void warn_of_processes(const Survey& survey, Diagnosis& diagnosis) {
  std::map<std::string, Nodes> sayers;
  for (const auto& [id, machine] : survey.nodes) {
    for (const std::string& warning : machine.warnings) sayers[warning].push_back(id);
  }
  for (const auto& [warning, nodes] : sayers) {
    diagnosis.warnings.push_back(fmt::format(
        "at {}, {}",
        nodes.size() > 6 ? fmt::format("{} nodes", nodes.size()) : describe_nodes(nodes), warning));
  }
  for (const auto& [id, machine] : survey.collectors) {
    if (machine.running) continue;
    diagnosis.warnings.push_back(
        fmt::format("no answer from {}; live pictures may come later", name_of(id)));
  }
}

void warn_of_versions(Diagnosis& diagnosis) {
  std::map<std::string, std::size_t> counts;
  for (const NodeDiagnosis& node : diagnosis.nodes) {
    if (!node.machine.version.empty()) ++counts[node.machine.version];
  }
  if (counts.size() < 2) return;
  std::string text;
  for (const auto& [version, count] : counts) {
    text += fmt::format("{}{} on {}", text.empty() ? "" : ", ", version, count);
  }
  diagnosis.warnings.push_back("the nodes run different versions: " + text);
}

// U1, U2. A node is too old for its own groups' levels, and a spare for any group's.
void warn_of_old_nodes(const Survey& survey, Diagnosis& diagnosis) {
  FeatureLevel highest{};
  std::map<NodeId, FeatureLevel> needed;
  for (const auto& [id, status] : survey.status) {
    const FeatureLevel level = level_reached(status);
    highest = std::max(highest, level);
    const Group* group = survey.catalog->find(id);
    for (const NodeId node : group != nullptr ? replicas_of(*group) : Nodes())
      needed[node] = std::max(needed[node], level);
  }
  for (const auto& [node, machine] : survey.nodes) {
    const bool is_spare = !needed.contains(node);
    if (machine.version.empty() || level_of(machine.version) >= (is_spare ? highest : needed[node]))
      continue;
    diagnosis.warnings.push_back(fmt::format(
        "node {} runs {}, which is too old, so {}; upgrade it", raw(node), machine.version,
        is_spare ? "it is given no replica" : "its upgraded peers keep it out"));
  }
}

void take_reports(const Survey& survey, const Dataset& dataset, Diagnosis& diagnosis) {
  for (const GatewayReport& report : survey.reports) {
    if (report.dataset != dataset.name) continue;
    for (const RejectionReport& rejection : report.rejections) {
      const Sensor* sensor = dataset.find(rejection.sensor);
      if (sensor == nullptr || rejection.latest < survey.taken_at - timing::rejections_shown_for)
        continue;
      diagnosis.rejections.push_back({sensor->name, report.gateway, rejection});
    }
    for (const std::string& alarm : report.alarms) {
      diagnosis.warnings.push_back(fmt::format("gateway '{}': {}", report.gateway, alarm));
    }
  }
  std::ranges::stable_sort(diagnosis.rejections, std::greater(),
                           [](const Rejections& each) { return each.report.latest; });
}

void take_clocks(const Survey& survey, const Dataset& dataset, Diagnosis& diagnosis) {
  const SensorListing listing(dataset, survey.reports);
  std::vector<ClockReport> tracked;
  for (const auto& [id, clock] : listing.clocks()) {
    if (clock.tracked && dataset.find(id) != nullptr) tracked.push_back(clock);
  }
  diagnosis.clocks_tracked = tracked.size();
  std::ranges::stable_sort(tracked, std::greater(),
                           [](const ClockReport& clock) { return std::chrono::abs(clock.offset); });
  tracked.resize(std::min(tracked.size(), worst_clocks_shown));
  for (const ClockReport& clock : tracked) {
    diagnosis.worst_clocks.push_back({dataset.find(clock.sensor)->name, clock});
  }
}

// A sensor with no rate is never stale, so nothing else would show that nobody hears it.
void warn_of_absences(const Survey& survey, const Dataset& dataset, Diagnosis& diagnosis) {
  constexpr std::size_t names_shown = 3;
  std::vector<std::string> names;
  std::size_t count = 0;
  Instant since = end_of_time;
  for (const GroupId id : dataset.groups) {
    const ReplicaStatus* best = best_informed(survey.status.at(id));
    if (best == nullptr) continue;
    for (const Absence& absence : best->config->absences) {
      if (absence.until_record) continue;  // A script may have saved one.
      for (const SensorId each : absence.sensors) {
        const Sensor* sensor = dataset.find(each);
        if (absence.to != end_of_time || sensor == nullptr || sensor->retired ||
            sensor->group != id)
          continue;
        since = std::min(since, absence.from);
        if (++count <= names_shown) names.push_back("'" + sensor->name + "'");
      }
    }
  }
  if (count == 0) return;
  diagnosis.warnings.push_back(fmt::format(
      "the gateway of {}{} is away: it fell silent at {}, so pictures show old values; see `gaps`",
      fmt::join(names, ", "),
      count > names.size() ? fmt::format(" and {} more", count - names.size()) : "",
      format_instant(since)));
}

// It counts only if every group of its class that is written to is well within the lateness.
std::optional<Holdup> held_by_empty_group(const Dataset& dataset,
                                          const std::vector<GroupDiagnosis>& groups) {
  const auto is_written = [](const GroupDiagnosis& group) {
    return group.sensors > 0 && group.has_writer;
  };
  const GroupDiagnosis& last = *std::ranges::min_element(groups, {}, &GroupDiagnosis::frontier);
  std::optional<Duration> lag;
  for (const GroupDiagnosis& group : groups) {
    if (is_written(group) && group.sensor_class == last.sensor_class)
      lag = std::max(lag, std::optional(group.lag.value_or(24h)));
  }
  if (is_written(last) || last.removed || !lag ||
      *lag + lag_allowed >= dataset.lateness_of(last.id))
    return std::nullopt;
  const std::string why =
      last.sensors == 0
          ? fmt::format(
                "{} has no sensors, so it waits out the lateness. Move one there with "
                "`freezeframe sensors NAME --move-to {}`",
                describe_group(last.id), raw(last.id))
          : fmt::format(
                "{} has no writer, so it waits out the lateness. Start the gateway of its "
                "sensors, or run `freezeframe rebalance`",
                describe_group(last.id));
  return Holdup{.group = last.id, .kind = Holdup::Kind::empty, .why = why};
}

// A sensor that is on time is named only if there is no fault.
std::optional<Holdup> worst_holdup(const Dataset& dataset,
                                   const std::vector<GroupDiagnosis>& groups) {
  const auto rank = [&](const GroupDiagnosis& group) {
    return std::pair(waits_on_time(dataset, group), group.frontier);
  };
  const GroupDiagnosis* held = nullptr;
  for (const GroupDiagnosis& group : groups) {
    if (group.holdup && (held == nullptr || rank(group) < rank(*held))) held = &group;
  }
  if (held != nullptr && !waits_on_time(dataset, *held)) return held->holdup;
  const std::optional<Holdup> empty = held_by_empty_group(dataset, groups);
  return empty || held == nullptr ? empty : held->holdup;
}

ClassDiagnosis diagnose_class(const Dataset& dataset, const LatenessClass& of,
                              std::vector<GroupDiagnosis> groups) {
  ClassDiagnosis found{
      .name = of.name, .lateness = of.lateness, .groups = dataset.groups_in(of.name)};
  std::erase_if(groups, [&](const GroupDiagnosis& group) { return group.sensor_class != of.name; });
  if (groups.empty()) return found;
  const GroupDiagnosis& last = *std::ranges::min_element(groups, {}, &GroupDiagnosis::frontier);
  found.frontier = last.frontier;
  found.lag = last.lag;
  found.held_by = worst_holdup(dataset, groups);
  for (const GroupDiagnosis& group : groups) found.sensors += group.sensors;
  return found;
}

std::optional<Behind> behind_of(const Dataset& dataset, const std::vector<GroupDiagnosis>& groups) {
  Behind behind{.caught_up_in = 0ns};
  for (const GroupDiagnosis& group : groups) {
    const Duration by = group.lag.value_or(0ns) - dataset.lateness_of(group.id);
    if (by < behind_from) continue;
    behind.by = std::max(behind.by, by);
    if (group.speed) behind.speed = std::min(*group.speed, behind.speed.value_or(*group.speed));
    const double gain = group.speed.value_or(0) - 1;
    if (gain < speed_margin) behind.caught_up_in.reset();
    if (!behind.caught_up_in) continue;
    const Seconds left = std::min<Seconds>(Seconds(by) / gain, forecast_max);
    behind.caught_up_in = std::max(*behind.caught_up_in, std::chrono::round<Duration>(left));
  }
  return behind.by > 0ns ? std::optional(behind) : std::nullopt;
}

void diagnose_dataset(const Survey& survey, const Dataset& dataset, Diagnosis& diagnosis) {
  std::map<GroupId, std::uint64_t> sensors = dataset.in_service;
  for (const GroupId id : dataset.groups) {
    diagnosis.groups.push_back(diagnose_group(survey, *survey.catalog->find(id)));
    diagnosis.groups.back().sensors = sensors[id];
    diagnosis.groups.back().sensor_class = dataset.class_of(id);
  }
  const GroupDiagnosis& last =
      *std::ranges::min_element(diagnosis.groups, {}, &GroupDiagnosis::frontier);
  diagnosis.frontier = last.frontier;
  diagnosis.lag = last.lag;
  if (!dataset.archive) {
    diagnosis.lateness = dataset.longest_lateness();
    for (const LatenessClass& each : dataset.all_classes())
      diagnosis.classes.push_back(diagnose_class(dataset, each, diagnosis.groups));
  }
  diagnosis.behind = behind_of(dataset, diagnosis.groups);
  diagnosis.held_by = worst_holdup(dataset, diagnosis.groups);
  for (GroupDiagnosis& group : diagnosis.groups) {
    if (waits_on_time(dataset, group)) group.holdup.reset();
  }
  warn_of_absences(survey, dataset, diagnosis);
  take_reports(survey, dataset, diagnosis);
  take_clocks(survey, dataset, diagnosis);
}

}  // namespace

std::optional<ShortSpan> short_span_of(const Group& group, const GroupStatus& status) {
  ShortSpan found{{end_of_time, beginning_of_time}};
  for (const NodeId node : group.roster) {
    const auto replica = status.find(node);
    if (replica == status.end() || !replica->second.intact) continue;
    const storage::Spans spans = unfetched_by(replica->second);
    if (spans.empty()) {
      ++found.copies;
      continue;
    }
    found.fetching.push_back(node);
    found.span = {std::min(found.span.from, spans.front().from),
                  std::max(found.span.to, spans.back().to)};
  }
  if (found.fetching.empty()) return std::nullopt;
  const directory::Abilities replicas = directory::abilities_of(status, group.roster);
  const auto is_sole_keeper = [&](NodeId node) {
    const auto shortfall = directory::shortfall_without(replicas, {node});
    return shortfall && shortfall->cause == directory::Shortfall::Cause::deleted;
  };
  if (found.copies > 1 && std::ranges::any_of(group.roster, is_sole_keeper)) found.copies = 1;
  return found;
}

std::string describe_history(const Hold& span) {
  const std::string since =
      span.from > beginning_of_time ? "from " + format_instant(span.from) + " " : "";
  return since + "up to " + format_instant(span.to);
}

std::string describe_short_span(GroupId group, const ShortSpan& of) {
  return fmt::format(
      "the history of {} {} has {} of 3 copies, until {} {} fetched it{}", describe_group(group),
      describe_history(of.span), of.copies, describe_nodes(of.fetching),
      of.fetching.size() > 1 ? "have" : "has",
      of.copies > 0 ? "" : ". Start the nodes that had it, and delete nothing from their disks");
}

std::string describe(const Behind& behind) {
  const std::string start = fmt::format("It is {} behind", describe_duration(behind.by));
  if (!behind.speed) return start + ".";
  if (behind.caught_up_in) {
    return fmt::format("{}, and gains {:.2f} s a second: it should catch up in {}.", start,
                       *behind.speed - 1, describe_duration(*behind.caught_up_in));
  }
  if (*behind.speed < speed_margin) return start + ", and its frontier stands still.";
  if (*behind.speed > 1 - speed_margin) return start + ", and is not gaining.";
  return fmt::format("{}, and loses {:.2f} s a second.", start, 1 - *behind.speed);
}

Result<Diagnosis> diagnose(const Survey& survey, const std::string& dataset, bool may_be_missing) {
  Diagnosis diagnosis{.dataset = dataset,
                      .taken_at = survey.taken_at,
                      .directory = diagnose_group(survey, *survey.catalog->find(directory_group)),
                      .nodes = diagnose_nodes(survey, dataset),
                      .collectors = survey.collectors};
  const Result<const Dataset*> found = survey.catalog->dataset(dataset);
  for (const auto& [name, each] : survey.catalog->datasets) diagnosis.datasets.push_back(name);
  if (found) {
    diagnose_dataset(survey, **found, diagnosis);
  } else if (survey.catalog->restoring != 0 || (survey.has_writer && may_be_missing)) {
    diagnosis.warnings.push_back(found.error().message);
  } else if (survey.has_writer) {
    return fail(found.error());
  } else {
    diagnosis.held_by = diagnosis.directory.holdup;
  }
  if (!survey.has_writer) {
    diagnosis.warnings.emplace_back(
        "the directory is down: running gateways and readers go on, but the catalogue cannot "
        "change");
  }
  diagnosis.survival = survival_in(survey);
  diagnosis.crowded = crowded_groups(survey);
  std::ranges::move(warnings_of(diagnosis.crowded), std::back_inserter(diagnosis.warnings));
  warn_of_groups(survey, diagnosis);
  warn_of_cut_links(survey, diagnosis);
  warn_of_missing_replicas(survey, diagnosis);
  warn_of_silent_nodes(survey, diagnosis);
  note_unlabelled_hosts(survey, diagnosis);
  warn_of_drains(survey, diagnosis);
  warn_of_strange_nodes(survey, diagnosis);
  warn_of_filling_disks(diagnosis);
  warn_of_processes(survey, diagnosis);
  std::ranges::move(clock_warnings(survey), std::back_inserter(diagnosis.warnings));
  warn_of_versions(diagnosis);
  warn_of_old_nodes(survey, diagnosis);
  return diagnosis;
}

}  // namespace freezeframe
