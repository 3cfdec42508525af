#include <nlohmann/json.hpp>

#include "admin/diagnosis.h"
#include "directory/survival.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using Json = nlohmann::ordered_json;

// An epoch is a term and a view. As one number that only rises, it is term x 1,000,000 + view.
constexpr std::uint64_t views_per_term = 1'000'000;

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json instant_json(Instant instant) {
  return instant > beginning_of_time ? Json(format_instant(instant)) : Json();
}

template <class Unit>
Json count_json(const std::optional<Duration>& duration) {
  return duration ? Json(std::chrono::duration<double, Unit>(*duration).count()) : Json();
}

Json behind_json(const std::optional<Behind>& behind) {
  if (!behind) return {};
  return {{"by_ms", count_json<std::milli>(behind->by)},
          {"frontier_speed", or_null(behind->speed)},
          {"gaining", behind->caught_up_in.has_value()},
          {"caught_up_in_ms", count_json<std::milli>(behind->caught_up_in)}};
}

Json nodes_json(const Nodes& nodes) { return std::vector(nodes.begin(), nodes.end()); }

Json group_id_json(GroupId id) { return id == directory_group ? Json("directory") : Json(id); }

Json holdup_json(const std::optional<Holdup>& holdup) {
  if (!holdup) return {};
  Json json{{"group", group_id_json(holdup->group)}, {"kind", name_of(holdup->kind)}};
  if (!holdup->nodes.empty()) json["nodes"] = nodes_json(holdup->nodes);
  if (!holdup->gateway.empty()) json["gateway"] = holdup->gateway;
  if (!holdup->sensor.empty()) json["sensor"] = holdup->sensor;
  json["why"] = holdup->why;
  return json;
}

Json short_span_json(const std::optional<ShortSpan>& of) {
  if (!of) return {};
  return {{"from", instant_json(of->span.from)},
          {"to", instant_json(of->span.to)},
          {"copies", of->copies},
          {"fetching", nodes_json(of->fetching)}};
}

Json group_json(const GroupDiagnosis& group) {
  const Epoch epoch = group.epoch.value_or(Epoch{});
  Json replacing;
  if (group.replacement) {
    replacing = {{"leaving", group.replacement->leaving}, {"joining", group.replacement->joining}};
  }
  return {{"id", group_id_json(group.id)},
          {"epoch",
           epoch.term.counter * views_per_term + std::min(epoch.view.number, views_per_term - 1)},
          {"members", nodes_json(group.members)},
          {"learners", nodes_json(group.learners)},
          {"frontier", instant_json(group.frontier)},
          {"term", epoch.term.counter},
          {"view", epoch.view.number},
          {"lag_ms", count_json<std::milli>(group.lag)},
          {"sensors", group.sensors},
          {"class", group.sensor_class.empty() ? Json() : Json(group.sensor_class)},
          {"removed", group.removed},
          {"held_by", holdup_json(group.holdup)},
          {"replacing", replacing},
          {"short_of_copies", short_span_json(group.short_of_copies)}};
}

Json class_json(const ClassDiagnosis& each) {
  return {{"name", each.name},
          {"lateness_ms", count_json<std::milli>(std::optional(each.lateness))},
          {"frontier", instant_json(each.frontier)},
          {"lag_ms", count_json<std::milli>(each.lag)},
          {"held_by", holdup_json(each.held_by)},
          {"groups", each.groups},
          {"sensors", each.sensors}};
}

Json crowded_json(const CrowdedGroup& crowded) {
  return {{"group", group_id_json(crowded.group)},
          {"dataset", crowded.dataset.empty() ? Json() : Json(crowded.dataset)},
          {"shared", name_of(crowded.crowd.domain)},
          {"name", crowded.crowd.name},
          {"nodes", nodes_json(crowded.crowd.nodes)},
          {"remedy", crowded.remedy}};
}

Json node_json(const NodeDiagnosis& node) {
  return {{"id", node.id},
          {"pid", or_null(node.machine.pid)},
          {"address", node.machine.address},
          {"state", node.state},
          {"rack", node.machine.rack},
          {"drained", node.drained},
          {"stored_bytes", node.stored_bytes},
          {"free_bytes", or_null(node.free_bytes)},
          {"full_in_s", count_json<std::ratio<1>>(node.full_in)},
          {"version", node.machine.version.empty() ? Json() : Json(node.machine.version)}};
}

Json collectors_json(const std::map<NodeId, Survey::Machine>& collectors) {
  Json list = Json::array();
  for (const auto& [id, machine] : collectors) {
    list.push_back({{"id", number_of(id)},
                    {"pid", or_null(machine.pid)},
                    {"address", machine.address},
                    {"state", machine.running ? "up" : "down"},
                    {"rack", machine.rack},
                    {"version", machine.running ? Json(machine.version) : Json()}});
  }
  return list;
}

Json rejections_json(const Rejections& rejections) {
  return {{"sensor", rejections.sensor},
          {"gateway", rejections.gateway},
          {"status", name_of(rejections.report.verdict)},
          {"count", rejections.report.count},
          {"latest", instant_json(rejections.report.latest)},
          {"error", rejections.report.message}};
}

Json clock_json(const TrackedClock& clock) {
  return {{"sensor", clock.sensor},
          {"offset_ns", clock.report.offset.count()},
          {"drift_ppm", clock.report.drift_ppm},
          {"uncertainty_ns",
           clock.report.uncertainty ? Json(clock.report.uncertainty->count()) : Json()}};
}

template <class T>
Json list_json(const std::vector<T>& items, Json (*item_json)(const T&)) {
  Json list = Json::array();
  for (const T& item : items) list.push_back(item_json(item));
  return list;
}

}  // namespace

Json to_json(const Diagnosis& diagnosis) {
  return {{"frontier", instant_json(diagnosis.frontier)},
          {"held_by", holdup_json(diagnosis.held_by)},
          {"groups", list_json(diagnosis.groups, group_json)},
          {"nodes", list_json(diagnosis.nodes, node_json)},
          {"dataset", diagnosis.dataset},
          {"now", instant_json(diagnosis.taken_at)},
          {"lag_ms", count_json<std::milli>(diagnosis.lag)},
          {"behind", behind_json(diagnosis.behind)},
          {"lateness_ms", count_json<std::milli>(diagnosis.lateness)},
          {"classes", list_json(diagnosis.classes, class_json)},
          {"directory", group_json(diagnosis.directory)},
          {"rejections", list_json(diagnosis.rejections, rejections_json)},
          {"clocks",
           {{"tracked", diagnosis.clocks_tracked},
            {"worst", list_json(diagnosis.worst_clocks, clock_json)}}},
          {"datasets", diagnosis.datasets},
          {"survives", directory::name_of(diagnosis.survival.now)},
          {"survives_at_best", directory::name_of(diagnosis.survival.at_best)},
          {"crowded", list_json(diagnosis.crowded, crowded_json)},
          {"warnings", diagnosis.warnings},
          {"notes", diagnosis.notes},
          {"collectors", collectors_json(diagnosis.collectors)}};
}

}  // namespace freezeframe
