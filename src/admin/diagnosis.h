// A survey, made sense of for one dataset. `status` prints it and /v1/status serves it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/holdup.h"
#include "admin/spread_report.h"

namespace freezeframe {

// E7. History that some replicas have yet to fetch.
struct ShortSpan {
  Hold span;
  Nodes fetching;
  std::size_t copies = 0;  // On the replicas that answer.
};

std::optional<ShortSpan> short_span_of(const Group& group, const GroupStatus& status);
std::string describe_history(const Hold& span);
std::string describe_short_span(GroupId group, const ShortSpan& of);

struct GroupDiagnosis {
  GroupId id{};
  std::optional<Epoch> epoch;  // Empty if no replica has caught up.
  Nodes members;
  Nodes learners;  // The rest of the roster.
  Instant frontier = beginning_of_time;
  std::optional<Duration> lag;  // Of a live group.
  std::optional<double> speed;  // Of its frontier, in seconds a second.
  std::optional<Holdup> holdup;
  std::optional<Group::Replacement> replacement;
  bool removed = false;
  std::size_t sensors = 0;
  std::string sensor_class;  // Empty for the directory.
  bool has_writer = false;
  std::optional<ShortSpan> short_of_copies;
};

struct ClassDiagnosis {
  std::string name;
  Duration lateness{};
  Instant frontier = beginning_of_time;
  std::optional<Duration> lag;
  std::optional<Holdup> held_by;
  std::vector<GroupId> groups;
  std::size_t sensors = 0;
};

struct NodeDiagnosis {
  NodeId id{};
  Survey::Machine machine;
  // "member", "learner", "joining", "recovering", "failed", "full", "spare", "drained", "unknown"
  // or "down".
  std::string_view state;
  std::uint64_t stored_bytes = 0;
  std::optional<std::uint64_t> free_bytes;
  std::optional<Duration> full_in;  // Empty if the disk is not expected to fill.
  bool drained = false;             // Its state says so only once it is empty.
};

struct Rejections {
  std::string sensor;
  std::string gateway;
  RejectionReport report;
};

struct TrackedClock {
  std::string sensor;
  ClockReport report;
};

// A live dataset whose frontier trails by more than its lateness explains.
struct Behind {
  Duration by{};
  std::optional<double> speed;           // Of the slowest group that is behind.
  std::optional<Duration> caught_up_in;  // If each of those is gaining.
};

struct Diagnosis {
  std::string dataset;
  Instant taken_at;
  Instant frontier = beginning_of_time;
  std::optional<Duration> lag;
  std::optional<Duration> lateness;     // Of a live dataset: that of its slowest class.
  std::vector<ClassDiagnosis> classes;  // Likewise. The default one is first.
  std::optional<Holdup> held_by;
  std::optional<Behind> behind;
  std::vector<GroupDiagnosis> groups;
  GroupDiagnosis directory;
  std::vector<NodeDiagnosis> nodes;
  std::map<NodeId, Survey::Machine> collectors;
  std::vector<Rejections> rejections;  // The latest first.
  std::vector<std::string> datasets;   // All of the cluster's.
  std::size_t clocks_tracked = 0;
  std::vector<TrackedClock> worst_clocks;  // A few of those, the furthest off first.
  std::vector<std::string> warnings;
  std::vector<std::string> notes;     // What it assumes, or cannot see. They call for no action.
  std::vector<CrowdedGroup> crowded;  // Of every dataset, and the directory.
  Survival survival;
  std::optional<GroupId> stopped;  // One, of any dataset, that has no majority.
};

// If the directory is up and has no such dataset, it fails, or only warns if that `may_be_missing`.
Result<Diagnosis> diagnose(const Survey& survey, const std::string& dataset,
                           bool may_be_missing = false);

// A sentence.
std::string describe(const Behind& behind);

nlohmann::ordered_json to_json(const Diagnosis& diagnosis);

}  // namespace freezeframe
