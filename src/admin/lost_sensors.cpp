#include "admin/lost_sensors.h"

#include "admin/backup/node_calls.h"
#include "directory/registration.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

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

Result<> find_traces(backup::NodeCalls& calls, GroupId group, const GroupStatus& status,
                     std::size_t known, Traces& traces) {
  const ReplicaStatus* best = best_informed(status);
  for (const auto& [node, replica] : status) {
    if (&replica != best) continue;
    const std::uint64_t claimed =
        std::min<std::uint64_t>(replica.config->sensors_claimed, sensors_max);
    if (claimed > known) traces.try_emplace(static_cast<SensorId>(claimed - 1));
    // Records that are not stable yet show only by their writer's claim, until it has finished.
    const Settings& settings = replica.config->settings;
    const Duration past_seal = settings.lateness + settings.max_skew;
    Instant at = replica.frontier;
    for (const Stream& stream : replica.config->streams) {
      if (stream.closed && !stream.side && claimed > known)
        at = std::max(at, stream.cut.seal + past_seal);
      for (const SensorId id : stream.claims) {
        if (raw(id) >= known) traces[id].groups[group] = end_of_time;
      }
    }
    const QueryAnswer answer = TRY(calls.read(node, group, PictureQuery{at}));
    const auto* picture = std::get_if<PictureAnswer>(&answer.body);
    if (picture == nullptr) return fail(ErrorCode::invalid, "a picture came in the wrong form");
    TRY(note_traces(picture->records, group, known, traces));
    if (claimed <= known) continue;
    // One may have only late records.
    LateQuery late{{beginning_of_time, end_of_time, std::vector<SensorId>()}};
    for (auto id = static_cast<std::uint32_t>(known); id < claimed; ++id)
      late.range.sensors->push_back(SensorId{id});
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
