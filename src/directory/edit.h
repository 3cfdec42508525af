// The directory's log. A client asks for a Change; the writer decides, and logs Edits that state
// the outcome. So replaying needs no judgement, and placement may change between versions.
#pragma once

#include "wire/directory_messages.h"

namespace freezeframe::directory {

// A committed config of the group has the changes of labels up to `version`.
struct LabelsKnown {
  GroupId group{};
  std::uint64_t version = 0;
  Instant bound;
  Instant clock;  // Of the replica that showed it.
};

// As in a RaiseLateness.
struct LatenessNeed {
  std::string gateway;
  Duration lateness{};
};

struct PutDataset {
  DatasetHead head;
  std::optional<LabelsKnown> labels_known;
  std::vector<Firing> new_firings;
  std::optional<LatenessNeed> need;
};

struct PutGroup {
  Group group;
};

// What can change about a sensor.
struct SensorFacts {
  std::string name;
  std::vector<Tag> tags;
  Timing timing;
  GroupId group{};
  bool retired = false;
  Installation installation;
  std::vector<RecordingFacts> new_recordings;
  std::optional<Instant> pictured_until;
  std::optional<Instant> named_after;  // Of a new sensor: its name was another's up to here.
  bool operator==(const SensorFacts&) const = default;
};

SensorFacts facts_of(const Sensor& sensor);

// They take the dataset's next ids.
struct AddSensors {
  std::string dataset;
  std::vector<Channel> channels;
  std::vector<SensorFacts> sensors;
};

// As in a LabelChange.
struct LabelTiming {
  std::uint64_t version = 0;
  Instant asked_at;
  Instant not_before = beginning_of_time;
  bool changes_class = false;  // Otherwise any change of class has no instant, as up to 0.8.0.
};

struct PutSensor {
  std::string dataset;
  SensorId id{};
  SensorFacts facts;
  std::optional<LabelTiming> timing;   // Without it, new labels apply to all of its history.
  std::optional<Instant> moved_after;  // The instant of a change of class that was lost.
};

struct SetRestoring {
  std::uint64_t restore = 0;  // Zero once it is whole.
};

// These are stored, so new edits go at the end.
using Edit = std::variant<PutNodes, SetReplaceAfter, PutDataset, PutGroup, AddSensors, PutSensor,
                          NoteImports, SetRestoring>;
using Edits = std::vector<Edit>;

// Empty for an edit of the whole cluster.
std::string dataset_in(const Edit& edit);

// One batch of the directory's group. Its edits take effect together.
struct Entry {
  RequestId request{};  // Zero for the writer's own.
  Edits edits;
  std::optional<Instant> time;  // Of a request, by the writer's clock.
  Author author;
  std::vector<GroupId> recovered;  // As in a NoteRecovery.
  std::vector<NoteCredentials::Credential> credentials;
  // Of one of the writer's own, for the audit. A `time` would change how its edits apply.
  std::optional<Instant> own_time;
};

// Safe on any entry. One that the writer did not make may fail part-way.
Result<> apply_entry(const Entry& entry, Catalog& catalog);

// Whether a sensor that the catalogue does not hold comes into its scope by this entry, or might
// change its `counts`. The entry must then not be applied to it.
bool needs_another_sensor(const Entry& entry, const Catalog& catalog, bool counts);

}  // namespace freezeframe::directory
