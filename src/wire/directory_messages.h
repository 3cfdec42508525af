// What clients ask of the directory, and what its replicas tell each other.
#pragma once

#include <variant>

#include "freezeframe/catalog.h"
#include "wire/angle_setting.h"
#include "wire/epoch.h"

namespace freezeframe {

// ---- Changes that a client may ask for ----

// Adds nodes, or changes their racks or hosts.
struct PutNodes {
  struct Node {
    NodeId id{};
    std::string rack;
    std::string host;             // If empty, it stays as it is.
    std::optional<bool> drained;  // Likewise.
    // The drain is only to empty it. That neither takes the place of an operator's, nor undoes one.
    bool for_now = false;
  };

  std::vector<Node> nodes;
};

struct SetReplaceAfter {
  std::optional<Duration> after;  // Never, if empty.
};

// What is left empty stays as it is, or takes its default.
struct DatasetOptions {
  std::optional<Duration> lateness;
  std::optional<Duration> max_skew;
  std::optional<std::optional<Duration>> retention;  // An empty inner value is "for ever".
  std::optional<bool> majority_frontier;
  std::optional<std::string> tier;                          // An empty URL is "none".
  std::optional<std::optional<Duration>> local_retention;   // As `retention`.
  std::string sensor_class{default_class};                  // Whose `lateness` that is.
  std::optional<std::optional<Duration>> rollup;            // An empty inner value is "none".
  std::optional<std::optional<Duration>> rollup_retention;  // As `retention`.
  std::optional<bool> trusts_disks;
  std::optional<std::vector<std::string>> read_classes;
};

struct CreateDataset {
  std::string name;
  bool archive = false;
  DatasetOptions options;
  std::vector<Nodes> rosters;  // One for each group.
  // Those nodes have folders of lesser ids, perhaps of a dataset that the catalogue has lost.
  std::uint32_t least_group_id = 0;
};

struct SetDataset {
  std::string name;
  DatasetOptions options;
};

// A gateway says what its devices need of the default class, whose `lateness` is then the most that
// any gateway needs. It is refused if an operator chose less.
struct RaiseLateness {
  std::string dataset;
  Duration lateness{};
  std::string gateway;  // This replaces what it said before. With no name, it can only raise.
};

struct FinishDataset {
  std::string name;
};

// A sensor that exists keeps its id and group, and must have the same channels. It takes the
// timing and the tags given here, if any are.
struct RegisterSensors {
  std::string dataset;
  std::vector<SensorSpec> sensors;
  // If known: the summed rate that all the dataset's sensors will have. It spreads them evenly
  // over all groups. Without it, a writer's sensors share as few groups as their load allows.
  double dataset_rate = 0;
  std::vector<GroupId> beside;  // Groups that this writer uses already.
  // How many sensors the asker knows of. Later ones are another's, and are left as they are.
  std::optional<std::uint32_t> known;
  // The `settings_version` by which the asker chose these names. It is refused as unavailable if a
  // sensor has since been renamed from or to one of them.
  std::optional<std::uint64_t> names_version;
  // A long list is sent in several requests. These are the loads of the sensors that the earlier
  // and the later ones place, if all are of one class.
  std::uint64_t earlier_load = 0;
  std::uint64_t later_load = 0;
};

struct RenameSensor {
  std::string dataset;
  SensorId sensor{};
  std::string name;
};

// Sets each sensor's tags `angle:CHANNEL` (wire/angle_setting.h). It needs release 0.9.
struct SetAngles {
  std::string dataset;
  std::vector<SensorId> sensors;
  std::vector<AngleSetting> settings;
};

struct RetireSensors {
  std::string dataset;
  std::vector<SensorId> sensors;
  bool retired = true;
};

struct MoveSensors {
  struct Move {
    SensorId sensor{};
    GroupId to{};
  };

  std::string dataset;
  std::vector<Move> moves;
  bool keeps_classes = false;  // A move that would change its sensor's class is left out.
};

struct AddGroup {
  std::string dataset;
  Nodes roster;
  std::uint32_t least_group_id = 0;  // As in a CreateDataset.
  std::string sensor_class{default_class};
  std::optional<Duration> lateness;  // With this, the class is made if there is none of that name.
  Nodes spares;  // Those of the roster that were chosen as spares, and must still be.
};

// Takes the place of any replacement under way in that group. The caller has judged it safe.
struct ReplaceReplica {
  GroupId group{};
  NodeId leaving{};
  NodeId joining{};
  // The replacement that was under way as it judged. It is refused if another has begun since.
  std::optional<std::optional<Group::Replacement>> judged_beside;
};

struct AddHold {
  std::string dataset;
  Instant from;
  Instant to;
  std::string why;
  Duration lead{};  // These two are as in an EventHold.
  Duration trail{};
};

struct DropHold {
  std::string dataset;
  std::uint32_t id = 0;
};

// Among those of one sensor.
using ImportId = std::pair<std::uint32_t, std::uint64_t>;
inline ImportId id_of(const ImportedRows& rows) { return {rows.session, rows.hash}; }

// Rows that are noted as saved stay so.
struct NoteImports {
  std::string dataset;
  std::vector<ImportedRows> imports;

  // How many the sender knows of for a sensor, with these. Its keys follow from those, so the note
  // is refused if there are more.
  struct Known {
    SensorId sensor{};
    std::uint64_t count = 0;
  };
  std::vector<Known> known;
};

// Deletes its history, and frees its name. Refused while it has a hold.
struct DropDataset {
  std::string name;
  GroupId anchor{};  // So that it cannot strike a later dataset of that name.
};

// For the audit: an operator has told these groups to trust their disks.
struct NoteRecovery {
  std::vector<GroupId> groups;
};

// An entry for the directory's log, as a restore has made it.
struct RestoreEntry {
  std::uint64_t restore =
      0;  // Drawn at random. It must be the one under way, unless this begins it.
  SharedBytes entry;
  std::optional<std::uint64_t> begins_at;  // The version that the catalogue must still have.
  bool is_history = false;                 // It keeps the time and the author that it had.
  // Set if only this dataset is restored, beside others. Then `begins_at` may be any version.
  std::string beside;
  FeatureLevel level{};  // Of the command. No release before 0.11 gives one.
};

struct AddTrigger {
  std::string dataset;
  Trigger trigger;  // The directory gives it its id.
};

struct DropTrigger {
  std::string dataset;
  std::string name;
};

// From a node that watches a trigger: the next firings that it has found.
// Several nodes find the same, and only what is past the trigger's `noted_through` counts.
struct NoteFirings {
  // Firings whose spans overlap. Only the first so many are listed.
  struct Burst {
    std::vector<Firing> firings;
    Instant last;
  };

  // The directory has been told of every firing up to `through`, but for those in `missed`.
  struct Progress {
    std::uint32_t trigger = 0;
    Instant through;
    Duration looks_back{};                      // As in a Trigger.
    std::vector<Hold> missed;                   // The instants in (from, to] had expired.
    std::optional<std::vector<Firing>> raised;  // As in a Trigger, at `through`.
  };

  std::string dataset;
  Life life{};
  std::uint32_t trigger = 0;  // Zero if it has only `progress`.
  Burst burst;
  std::vector<Progress> progress;
  // In place of `trigger`, for the firings of one class while another is yet to be checked. They
  // are no progress.
  std::uint32_t ahead_of = 0;
  // Likewise for the firings of the late records that were logged up to `logged`.
  std::uint32_t late_of = 0;
  Instant logged;
  Duration looks_back{};  // As in a Trigger. The hold keeps enough before its span for that.
};

// No sensor is placed in it any more. The caller moves its sensors out.
struct RemoveGroup {
  GroupId group{};
};

// For the audit. It changes nobody's rights.
struct NoteCredentials {
  struct Credential {
    std::string serial;
    std::string name;
    std::string role;
    bool revoked = false;
  };

  std::vector<Credential> credentials;
};

using Change =
    std::variant<PutNodes, CreateDataset, SetDataset, RaiseLateness, FinishDataset, RegisterSensors,
                 RenameSensor, RetireSensors, MoveSensors, AddGroup, ReplaceReplica, AddHold,
                 DropHold, SetReplaceAfter, NoteImports, DropDataset, NoteRecovery, RestoreEntry,
                 RemoveGroup, NoteCredentials, AddTrigger, DropTrigger, NoteFirings, SetAngles>;

// ---- What gateways say of themselves. It is kept in memory, for `status` and `sensors` ----

struct ClockReport {
  SensorId sensor{};
  bool tracked = false;  // Its records are being corrected.
  Duration offset{};     // The sensor's clock minus true time.
  double drift_ppm = 0;
  Duration scatter{};                   // Of the least delays.
  std::optional<Duration> delay;        // Of the path, if it can be told from the offset.
  std::optional<Duration> uncertainty;  // The most that `offset` may be off, if that is known.
};

struct RejectionReport {
  SensorId sensor{};
  Verdict verdict = Verdict::late;  // Of the latest.
  std::uint64_t count = 0;          // Since the gateway started.
  Instant latest;                   // By the gateway's clock.
  std::string message;              // Of the latest, with its remedy.
};

// A sensor that keeps a stream's seal back.
struct LaggardReport {
  GroupId group{};
  SensorId sensor{};
  std::string why;  // Such as "has not reported" or "waits for a cause".
};

struct GatewayReport {
  std::string dataset;
  std::string gateway;              // The owner of its streams.
  std::vector<ClockReport> clocks;  // Those that have an estimate.
  std::vector<RejectionReport> rejections;
  std::vector<LaggardReport> laggards;
  std::vector<std::string> alarms;  // Such as a step of the gateway's own clock.
  Duration age{};                   // Filled in for whoever fetches the report.
};

// ---- Messages ----

// Drawn at random by the client. A repeated request takes effect once.
enum class RequestId : std::uint64_t {};

struct Author {
  std::string user;         // As the client says: "name@host".
  std::string certificate;  // The name in its certificate, which the node fills in.
};

struct AskChange {
  struct Followed {
    std::string dataset;
    GroupId anchor{};
  };

  Change change;
  Author author;
  // The asker's own dataset. Once that is dropped, its name may be another's.
  std::optional<Followed> followed;
  // If true, no copy of it is to take effect any more, unless one has. Only a client before 0.8.0
  // leaves it out.
  std::optional<bool> withdrawn;
};

// Comes once the change is saved. Entries up to `version` include it.
struct Changed {
  std::optional<Error> error;
  std::uint64_t version = 0;

  enum class Trace : std::uint8_t {
    entry,
    none,       // It changed nothing, so another copy of it would be judged afresh.
    withdrawn,  // It never takes effect.
  };
  Trace trace = Trace::entry;
};

// For one piece of a snapshot of the catalogue, which takes the place of the entries that it
// covers.
struct AskSnapshot {
  std::uint64_t session = 0;  // Drawn at random for each snapshot.
  std::uint32_t piece = 0;
  std::uint64_t version = 0;  // That it must have at least.
  SharedBytes order;          // A SnapshotOrder, until the replica has shown that it has that.
};

struct SnapshotPiece {
  enum class Kind : std::uint8_t {
    piece,
    working,  // It will come.
    busy,     // The order must be sent again.
    gone,     // The client must begin again.
  };

  std::uint64_t session = 0;
  std::uint32_t number = 0;
  Kind kind{};
  SharedBytes bytes;
};

// The catalogue is a log of entries, and its version is their count. Any replica serves them.
struct AskEntries {
  std::optional<std::uint64_t> after;  // If empty, only the version is wanted.
  bool pass_on = false;  // The writer has not answered, so a replica that hears it is to ask it.
  bool takes_packed = false;  // Entries as they are stored. Release 0.8.0 reads only plain ones.
  std::optional<AskSnapshot> snapshot;
};

struct Entries {
  std::uint64_t after = 0;
  std::vector<SharedBytes> entries;
  std::uint64_t version = 0;  // Of the sender, which may have more than fit here.
  bool from_writer = false;   // Otherwise there may be newer ones.
  // Checksums of its first entry, and of entry `after`, if it has them. A cluster that has started
  // again, or whose directory has lost entries, has others than its clients do.
  std::optional<std::uint64_t> first;
  std::optional<std::uint64_t> last_skipped;
  bool passed_on = false;  // The sender has it from the writer, and takes requests for it.
  std::optional<std::uint64_t> weight;  // Of its log, as in a LogTrace. Set if it has snapshots.
  std::optional<SnapshotPiece> snapshot;
};

// The answer is a Changed.
struct PutReport {
  std::string dataset;
  std::string gateway;
  SharedBytes report;  // A GatewayReport, which the directory has no need to decode.
};

struct AskReports {};

struct Reports {
  struct Item {
    Duration age{};
    SharedBytes report;
  };

  std::vector<Item> items;
};

// From the writer to the other replicas, so that they do not take its place, and their answer.
struct StillWriting {
  bool passed_on = false;  // By the other replica that is not the writer.
};
struct Following {
  bool takes_detours = false;  // Always set, for release 0.8.0.
};

// Between the writer and another replica: a whole message for a peer that the writer cannot reach,
// or from one.
struct Detoured {
  bool to_writer = false;
  NodeId peer{};  // Unless it is a client.
  SharedBytes message;
};

// Only the writer answers a request other than AskEntries.
struct DirectoryMessage {
  using Body = std::variant<AskChange, Changed, AskEntries, Entries, PutReport, AskReports, Reports,
                            StillWriting, Following, Detoured>;

  RequestId id{};  // An answer repeats its request's.
  Body body;
};

}  // namespace freezeframe
