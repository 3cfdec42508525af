#include "admin/lost_sensors.h"

#include <algorithm>
#include <span>

#include "admin/backup/node_calls.h"
#include "admin/timing.h"
#include "directory/registration.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

constexpr std::size_t tails_at_once = 4096;
constexpr std::size_t records_at_once = 16;  // Each may take a megabyte.

struct Trace {
  std::map<GroupId, Instant> groups;  // With its last stamp in each.
  Layout layout;                      // Empty if it has only been claimed.
};
using Traces = std::map<SensorId, Trace>;

Result<> note_traces(const SharedBytes& records, GroupId group, std::size_t known, Traces& traces) {
  Records rows;
  TRY(decode_records(records.span(), rows));
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (raw(rows.sensor[row]) < known) continue;
    Trace& trace = traces[rows.sensor[row]];
    trace.groups.try_emplace(group, rows[row].stamp.instant);
    trace.layout = *rows[row].layout;
  }
  return {};
}

template <class Answer>
Result<Answer> call(backup::NodeCalls& calls, NodeId node, GroupId group, const auto& ask) {
  return calls.call<KeyMessage, Answer>(
      node, {group, KeyMessage{ask}}, timing::disk_patience,
      [&](const Answer& answer) { return answer.request == ask.request; });
}

using Latest = std::vector<SensorTail::Saved>;

// The last record of each of those sensors that no picture shows yet. That may take an hour.
Result<Latest> find_unstable(backup::NodeCalls& calls, NodeId node, GroupId group,
                             const ReplicaStatus& replica, std::span<const SensorId> sensors) {
  Latest unstable;
  while (!sensors.empty()) {
    const auto some = sensors.first(std::min(sensors.size(), tails_at_once));
    sensors = sensors.subspan(some.size());
    const AskTails ask{calls.next_serial(), replica.config->term, {some.begin(), some.end()}};
    const Tails found = TRY(call<Tails>(calls, node, group, ask));
    for (const SensorTail& tail : found.tails) {
      if (tail.latest && tail.latest->stamp.instant > replica.frontier)
        unstable.push_back(*tail.latest);
    }
  }
  return unstable;
}

Result<> note_unstable(backup::NodeCalls& calls, NodeId node, GroupId group, const Latest& unstable,
                       Traces& traces) {
  for (auto next = unstable.begin(); next != unstable.end();) {
    AskVerdicts ask{
        .request = calls.next_serial(), .since = end_of_time, .until = beginning_of_time};
    for (; next != unstable.end() && ask.keys.size() < records_at_once; ++next) {
      ask.keys.push_back(next->key);
      ask.since = std::min(ask.since, next->stamp.instant);
      ask.until = std::max(ask.until, next->stamp.instant);
    }
    const FoundVerdicts found = TRY(call<FoundVerdicts>(calls, node, group, ask));
    TRY(note_traces(found.saved, group, 0, traces));
  }
  return {};
}

Result<> find_traces(backup::NodeCalls& calls, GroupId group, const GroupStatus& status,
                     std::size_t known, Traces& traces) {
  const ReplicaStatus* best = best_informed(status);
  for (const auto& [node, replica] : status) {
    if (&replica != best) continue;
    const std::uint64_t claimed =
        std::min<std::uint64_t>(replica.config->sensors_claimed, sensors_max);
    if (claimed > known) traces.try_emplace(static_cast<SensorId>(claimed - 1));
    for (const Stream& stream : replica.config->streams) {
      for (const SensorId id : stream.claims) {
        if (raw(id) >= known) traces[id].groups[group] = end_of_time;
      }
    }
    std::vector<SensorId> lost;
    for (auto id = static_cast<std::uint32_t>(known); id < claimed; ++id)
      lost.push_back(SensorId{id});
    const Latest unstable = TRY(find_unstable(calls, node, group, replica, lost));
    TRY(note_unstable(calls, node, group, unstable, traces));
    const QueryAnswer answer = TRY(calls.read(node, group, PictureQuery{replica.frontier}));
    const auto* picture = std::get_if<PictureAnswer>(&answer.body);
    if (picture == nullptr) return fail(ErrorCode::invalid, "a picture came in the wrong form");
    TRY(note_traces(picture->records, group, known, traces));
    if (lost.empty()) continue;
    // One may have only late records.
    LateQuery late{{beginning_of_time, end_of_time, std::move(lost)}};
    do {
      const QueryAnswer logged = TRY(calls.read(node, group, late));
      const auto* page = std::get_if<RangeAnswer>(&logged.body);
      if (page == nullptr) return fail(ErrorCode::invalid, "late records came in the wrong form");
      TRY(note_traces(page->records, group, known, traces));
      late.range.after = page->next;
    } while (late.range.after);
  }
  return {};
}

SensorSpec stand_in_for(std::uint32_t id, Layout layout) {
  if (layout.empty()) layout.push_back(field_of(ChannelType::float64));
  SensorSpec spec{directory::stand_in_name(id)};
  for (const Field& field : layout) {
    spec.channels.push_back({fmt::format("c{}", spec.channels.size() + 1), field});
  }
  return spec;
}

// Ids have no gaps, so those between the traces are taken too.
Result<std::size_t> register_stand_ins(Admin& admin, const Dataset& dataset, Traces traces) {
  std::vector<SensorSpec> specs;
  std::map<std::size_t, std::vector<MoveSensors::Move>> rounds;
  const std::uint32_t last = raw(traces.rbegin()->first);
  for (auto id = static_cast<std::uint32_t>(dataset.sensors.size()); id <= last; ++id) {
    const Trace& trace = traces[SensorId{id}];
    specs.push_back(stand_in_for(id, trace.layout));
    std::vector<std::pair<GroupId, Instant>> path(trace.groups.begin(), trace.groups.end());
    std::ranges::sort(path, {}, &std::pair<GroupId, Instant>::second);
    // A change of class takes effect from now, so its records would be missing from their class.
    if (!path.empty()) specs.back().sensor_class = dataset.class_of(path.front().first);
    for (std::size_t nth = 0; nth < path.size(); ++nth)
      rounds[nth].push_back({SensorId{id}, path[nth].first});
  }
  // One that has only just been taken back would refuse its sensors, and leave this half done.
  for (const GroupId group : dataset.groups) TRY(admin.await_ready(group));
  std::vector<SensorId> ids = TRY(admin.register_sensors(dataset.name, specs));
  if (raw(ids.back()) != last) {
    return fail(ErrorCode::unsafe,
                "a new sensor of '{}' has taken the id of one that the directory lost, and shows "
                "its records; record into a new dataset",
                dataset.name);
  }
  for (const auto& [nth, moves] : rounds) TRY(admin.move_sensors(dataset.name, moves));
  TRY(admin.change(RetireSensors{dataset.name, std::move(ids)}));
  return specs.size();
}

}  // namespace

Result<std::map<std::string, std::size_t>> keep_ids_of_lost_sensors(Admin& admin) {
  const std::unique_ptr<backup::NodeCalls> calls = TRY(backup::NodeCalls::connect(admin.cluster()));
  const CatalogPtr before = TRY(admin.catalog(Admin::default_patience));
  ClusterStatus status = admin.status();
  std::map<std::string, std::size_t> counts;
  for (const auto& [name, dataset] : before->datasets) {
    if (dataset.archive || dataset.state != Dataset::State::open) continue;
    Traces traces;
    for (const GroupId group : dataset.groups) {
      TRY(find_traces(*calls, group, status[group], dataset.sensors.size(), traces));
    }
    // Some may simply have been registered since.
    const CatalogPtr after = TRY(admin.catalog(Admin::default_patience));
    const Dataset& present = *TRY(after->dataset(name));
    if (present.groups != dataset.groups) return keep_ids_of_lost_sensors(admin);
    if (traces.empty() || admin.stale() || raw(traces.rbegin()->first) < present.sensors.size())
      continue;
    for (const GroupId group : dataset.groups) {
      if (best_informed(status[group]) != nullptr) continue;
      return fail(ErrorCode::unavailable,
                  "the directory has lost sensors of '{}', and {} must be running to tell which",
                  name, describe_group(group));
    }
    counts[name] = TRY(register_stand_ins(admin, present, std::move(traces)));
  }
  return counts;
}

}  // namespace freezeframe
