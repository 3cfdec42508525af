// The catalogue: a cluster's nodes, groups, datasets and sensors. It is plain data, handed out as
// an immutable snapshot that any thread may read. An old snapshot may lack things, but ids are
// never reused and channels never change.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "freezeframe/error.h"
#include "freezeframe/name_changes.h"
#include "freezeframe/records.h"
#include "freezeframe/shared_vector.h"

namespace freezeframe {

// The instrument transformer that a channel is measured through.
struct Transformer {
  enum class Side : std::uint8_t { primary, secondary };

  double primary = 1;
  double secondary = 1;
  Side side = Side::primary;  // On which the values are given.
  auto operator<=>(const Transformer&) const = default;
};

enum class AngleUnit : std::uint8_t { none, radians, degrees };

// What the counts of an int16 or int32 channel mean: each value is `count * scale + offset`.
struct Scaling {
  double scale = 1;
  double offset = 0;
  bool of_a_file =
      false;  // The values are exactly those of the formula, even for a scale of 1 or 0.001.
  auto operator<=>(const Scaling&) const = default;
};

// Whatever is left empty is unknown.
struct Channel {
  std::string name;
  Field field;
  std::string unit;
  std::optional<Transformer> transformer;
  std::string phase;                 // Such as "A" or "+".
  std::string circuit;               // The line or equipment that it watches.
  Duration skew{};                   // How long after a record's time it was sampled.
  std::optional<bool> normal_state;  // Of a boolean, while its equipment is in steady service.
  std::optional<std::uint8_t> bit;   // Of a boolean that repeats a bit of the last word before it.
  Scaling scaling;
  auto operator<=>(const Channel&) const = default;

  bool is_scaled() const { return scaling != Scaling(); }

  // As a read gives it, unless that asks for counts: a scaled channel becomes a float64.
  Channel in_units() const;

  // A channel is an angle if its unit is one, such as "rad", "deg" or "°".
  AngleUnit angle_unit() const;

  // Whether the values of both may be kept as one channel: no fact that both state differs.
  bool agrees_with(const Channel& other) const;
};

Layout layout_of(const std::vector<Channel>& channels);

struct Tag {
  std::string key;
  std::string value;
  auto operator<=>(const Tag&) const = default;
};

enum class ClockKind : std::uint8_t {
  trusted,  // Taken at its word, except while it says that it is unlocked.
  tracked,  // Free-running, so always corrected.
};

// When a sensor reports, and how far its clock can be believed.
struct Timing {
  double rate = 0;  // Records a second; zero if it reports only when something happens.
  // Tracking puts a drifting sensor's records at their true time. Off, since it would shift a
  // locked clock's exact times, and takes one to three more cores at full load. Turn it on for a
  // clock that drifts and does not say so. The gain has no single figure; see
  // journal/tracking-a-clock.md and journal/tracking-at-full-load.md.
  ClockKind clock = ClockKind::trusted;
  // Its group can then be sealed as soon as all have reported, and not `lateness` later; that gain
  // was not measured alone. Off, since a record whose time falls may then be `late`. Turn it on for
  // a device with one clock and an ordered path. No journal entry is about it alone; see
  // docs/time.md and journal/a-thousand-connections.md.
  bool rising = false;                 // Its times and sequence numbers only ever rise.
  std::optional<Duration> path_delay;  // From the sensor to its gateway, if known.
  bool operator==(const Timing&) const = default;

  // What placement evens out: the rate in whole records a second, and at least one.
  std::uint64_t load() const;
};

// Where a sensor is installed. Whatever is left empty or zero is unknown.
struct Installation {
  std::string station;
  std::string device;
  double nominal_hertz = 0;  // Of the grid.
  bool operator==(const Installation&) const = default;
};

// What a file said of one stretch of a sensor's records, such as one fault's.
struct RecordingFacts {
  SensorTime first;
  SensorTime last;
  std::optional<SensorTime> trigger;
  std::optional<std::uint8_t> clock_quality;  // 0 is locked and 15 failed, as in IEEE C37.111.
  std::optional<std::uint8_t> leap_second;    // That standard's code, from 0 to 3.
  std::optional<Duration> site_utc_offset;    // Of the site's own zone.
  std::optional<Instant> amended_at;  // If its rows are late ones, none was logged before this.
  bool operator==(const RecordingFacts&) const = default;
};

// The class of every sensor that is not given another. docs/classes.md explains classes.
inline constexpr std::string_view default_class = "default";

// What a writer says of a sensor in order to register it.
struct SensorSpec {
  std::string name;
  std::vector<Channel> channels;
  std::vector<Tag> tags;
  Timing timing;
  Installation installation;
  std::vector<RecordingFacts> recordings;  // They are added to those that it has.
  // A sensor that is in another class moves. If empty, it stays, or is new in the default class.
  std::string sensor_class;
};

// Shared by sensors that were registered together with the same channels.
struct Schema {
  std::vector<Channel> channels;
  Layout layout;
  std::vector<std::string> stored_names;  // Of the channels, if a read's aliases have changed any.
};

struct Sensor {
  SensorId id{};
  std::string name;
  std::shared_ptr<const Schema> schema;
  std::vector<Tag> tags;
  Timing timing;
  bool retired = false;  // It keeps its history, and takes no new writer.
  // Where its gateway should write. After a move, the logs say when the gateway really did.
  GroupId group{};
  std::vector<GroupId> former_groups;  // Oldest first.
  Installation installation;
  std::vector<RecordingFacts> recordings;  // In the order in which they were added.
  // Set when it is retired, to a retention later. Pictures of instants past this leave it out,
  // unless they select sensors, or it has reported since it was retired.
  std::optional<Instant> pictured_until;

  GroupId home() const { return former_groups.empty() ? group : former_groups.front(); }
};

// All that a read shows or selects by, and that may change.
struct Labels {
  std::string name;
  std::vector<Tag> tags;
  double rate = 0;
  Installation installation;
  bool retired = false;
  std::optional<Instant> pictured_until;
  bool operator==(const Labels&) const = default;
};

struct LabelChange {
  SensorId sensor{};
  Labels before;
  std::uint64_t version = 0;  // The dataset's `settings_version` that tells of it.
  Instant asked_at;
  Instant not_before;
  // It applies to instants past this. Empty until the sensor's home group has heard of it.
  std::optional<Instant> after;
  std::string former_class;  // That the sensor leaves by this change. Empty if it stays.
};

// The sensors whose name matches any of the globs (or all, with no glob) and that have every tag.
struct SensorFilter {
  std::vector<std::string> globs;
  std::vector<Tag> tags;
  bool operator==(const SensorFilter&) const = default;

  bool takes_all() const { return globs.empty() && tags.empty(); }
};

// Keeps the instants in [from, to] past retention. That is a little more than its span, since reads
// of the span need the records around it.
struct EventHold {
  std::uint32_t id = 0;
  Instant from;
  Instant to;
  std::string why;
  std::uint32_t trigger = 0;  // The id of the one that made it, if any,
  std::uint32_t firings = 0;  // and how many of its firings are logged for it.
  // A restore's hold also keeps the rollups from here up to `to`.
  std::optional<Instant> rollups_from;
  Duration lead{};   // For derived channels, which look back a little.
  Duration trail{};  // For a matrix, whose last report may be timed a little late.

  // The span that was asked for, which is the one to show.
  Instant span_from() const { return from + lead; }
  Instant span_to() const { return to - trail; }
};

// Instants in (after, through] whose faults a trigger may not have found, or may not have held.
struct MissedSpan {
  enum class Cause : std::uint8_t {
    expired,   // A full disk could not wait for it.
    restored,  // They are those of a restore's LostSpan.
    given_up,  // They are those of a forced recovery's.
  };

  Instant after;
  Instant through;
  Cause cause = Cause::expired;
};

struct Firing {
  SensorId sensor{};
  std::string channel;  // This and the next two are as in an `Event`.
  Instant stamp;
  double value = 0;
  std::uint32_t trigger = 0;
  std::uint32_t hold = 0;
};

// A rule by which the cluster holds the span around each time that a condition begins.
struct Trigger {
  std::string name;
  std::string condition;            // As for `Reader::events`.
  std::vector<std::string> derive;  // As in `ReadOptions`.
  SensorFilter filter;
  Duration before{};
  Duration after{};
  Instant noted_through;             // It fires after this. Earlier firings have been dealt with.
  std::uint32_t id = 0;              // No other of its dataset has had it.
  std::vector<std::string> classes;  // As in `ReadOptions`.
  Duration looks_back{};             // What its condition needs before a record.
  std::vector<MissedSpan> missed;    // Oldest first.
  bool with_late = false;            // It also checks the late records, as they are logged.
  // An alarm's raisings that had not cleared at that instant, for a node that is new to it.
  std::vector<Firing> raised;
  Instant raised_at = beginning_of_time;
};

// The dataset that another was restored from, and whose objects that one still reads.
struct TierSource {
  Life life{};
  std::vector<GroupId> groups;  // For each of the restored dataset's, as far as it had them then.
  std::uint64_t pin = 0;
};

// Instants that a restore has left out, or a forced recovery has given up. Reads of them are
// `lost`.
struct LostSpan {
  Instant after;
  Instant through;
};

// The directory has lost changes that one group had been told of. Reads that would need them are
// `lost`, unless they go by current names.
struct LostLabels {
  std::uint32_t place = 0;         // Of the group, in its dataset's `groups`.
  std::uint64_t version = 0;       // The dataset's `settings_version` that tells the group of this.
  Instant after;                   // Its sensors' labels are unknown for the instants past this,
  std::optional<Instant> through;  // and up to this. Empty until the group has heard.
  // So are those of the sensors with the ids in [from, to), for all instants up to `through`.
  std::uint64_t sensors_from = 0;
  std::uint64_t sensors_to = 0;
};

// Rows of one sensor that an import has begun to save. It is noted before the first is sent.
struct ImportedRows {
  SensorId sensor{};
  std::string origin;  // Such as the file's name.
  std::uint32_t count = 0;
  SensorTime first;
  SensorTime last;
  std::uint64_t hash = 0;                  // Of the rows, in any order.
  std::uint64_t first_hash = 0;            // Of the earliest alone.
  std::uint32_t session = 0;               // Of their keys.
  bool saved = false;                      // Until all are, the archive cannot be finished.
  std::optional<std::uint64_t> last_hash;  // Of the latest alone.
};

// Sensors that have groups of their own, and so a frontier and a lateness of their own.
struct LatenessClass {
  std::string name;
  Duration lateness{};
};

// All of a dataset but its sensors.
struct DatasetHead {
  enum class State : std::uint8_t {
    forming,  // Its groups are being made.
    open,
    finishing,  // An archive whose finish has begun, and can only be completed.
    finished,
    dropped,  // Only in the directory's log. It then leaves the catalogue, and so do its groups.
  };

  std::string name;
  bool archive = false;
  State state = State::forming;
  Duration lateness = std::chrono::milliseconds(2);  // Of the default class.
  bool lateness_pinned = false;  // An operator chose it, so a gateway may not raise it.
  Duration max_skew = std::chrono::milliseconds(100);
  std::optional<Duration> retention;  // For ever if empty.
  std::vector<EventHold> holds;
  std::uint32_t holds_made = 0;
  std::uint64_t settings_version = 0;  // Rises with each change to what its groups must know.
  std::vector<GroupId> groups;         // The anchor first.
  // For each of `groups`, as far as any has one: the `settings_version` at which a sensor whose
  // `home` it is last got new labels.
  std::vector<std::uint64_t> labels_versions;
  // An instant is stable once any two replicas hold it, so no answer waits for an eviction. An ack
  // still needs every member. A new live dataset has it. See journal/the-quickest-two.md.
  bool majority_frontier = false;
  // The `settings_version` at which a sensor's `pictured_until` last changed.
  std::uint64_t omissions_version = 0;
  std::string tier;  // The URL of the object store that has its history too, if any does.
  std::optional<Duration>
      local_retention;                   // With a tier. The nodes keep everything if it is empty.
  std::vector<TierSource> tier_sources;  // Newest first.
  std::vector<LostSpan> lost;            // Left out by restores.
  std::uint64_t restoring = 0;  // Names a restore of this dataset alone that has not ended.
  std::vector<Trigger> triggers;
  std::uint32_t triggers_made = 0;
  std::vector<LatenessClass> classes;  // All but the default one, oldest first.
  std::optional<Duration>
      rollup;  // The step of the totals that outlive the records. None if empty.
  std::optional<Duration> rollup_retention;  // For ever if empty.
  // It was restored from a copy that lacked a part of the late log up to here.
  Instant late_log_lost_through = beginning_of_time;
  NameChanges name_changes;
  // Given up by forced recoveries. Only a read that needs a group which was recovered is `lost`.
  std::vector<LostSpan> given_up;
  // After a loss of power, two sound disks of a group go on without the third, where they would
  // wait for an operator. Off, since an old disk could then lose saved records unseen. Turn it on
  // if no disk is ever put back from a copy. See journal/three-voters-within-seconds.md.
  bool trusts_disks = false;
  std::vector<LostLabels> lost_labels;
  // The classes that a read takes if it names none. If empty, all. See `Reader::with_read_classes`.
  std::vector<std::string> read_classes;

  std::uint64_t labels_version(GroupId group) const;

  // Those of `lost` and `given_up`, in order.
  std::vector<LostSpan> lost_spans() const;

  std::vector<LatenessClass> all_classes() const;  // The default one first.

  // Fails with `not_found`, and a message that lists the classes.
  Result<Duration> lateness_of_class(std::string_view sensor_class) const;

  // Of these classes; or of all, if none is given.
  Duration longest_lateness(std::span<const std::string> among = {}) const;
};

// Finds sensors by name. It holds only their ids, so it must be given the sensors that it indexes.
class NameIndex {
 public:
  // A sensor bears its first name back to the start, when an older one may have had it. That wins.
  const Sensor* find(const SharedVector<Sensor>& sensors, const std::string& name) const;

  // Call it when a sensor gets a name. A name that it had before needs no removing.
  void add(const SharedVector<Sensor>& sensors, SensorId id) { add(sensors[raw(id)].name, id); }
  void add(std::string_view name, SensorId id);

  // Adds each sensor that has or ever had the name, and perhaps a few others.
  void add_bearers(std::string_view name, std::vector<SensorId>& bearers) const;

 private:
  SharedIndex index_;
};

// Which sensors a client's catalogue holds.
enum class CatalogUse : std::uint8_t {
  whole,
  // Those that the client has selected or written. It holds them all while the dataset has at most
  // 20,000 sensors and changes of labels together, and can then use any with the directory down.
  selected,
  minimal,  // The same, with 2,000. It is for a client whose selection does not change.
};

namespace directory {
class Scope;
}

struct Dataset : DatasetHead {
  Life life{};
  std::optional<Instant> created;              // By the directory's clock.
  Duration least_retention = Duration::max();  // That it has ever had.
  SharedVector<Sensor> sensors;                // By id, from zero. It has no gaps if it `is_whole`.
  NameIndex names;
  std::map<GroupId, std::uint64_t> loads;  // The summed `Timing::load` of each group's sensors.
  std::map<SensorId, std::vector<ImportedRows>> imports;  // Oldest first, until it is finished.
  SharedVector<Firing> firings;                           // In the order in which they were logged.
  SharedVector<LabelChange> label_changes;                // Oldest first.
  std::vector<std::size_t> unfixed_changes;    // The places of those that have no instant yet.
  Instant labels_changed = beginning_of_time;  // The latest instant of the others.
  // Nodes that took a second group of it, or more, for want of a spare in the right place; and how
  // many such each has.
  std::map<NodeId, std::uint32_t> doubled_up;
  std::map<GroupId, std::string> group_classes;  // Of those that are not in the default class.
  // Those that take no sensor, yet or any more. Their frontiers wait for no writer to come.
  std::set<GroupId> idle_groups;
  // Those that once were idle, and so had sealed every instant up to about this.
  std::map<GroupId, Instant> idle_until;
  // What each gateway's devices need of the default class. One of 0.6.0 or before has no name here.
  std::map<std::string, Duration> lateness_needs;
  std::map<GroupId, std::uint64_t> in_service;  // How many sensors each has that are not retired.

  // These are indexes, with gaps. By id: each sensor that is or was a device's, and the place of
  // each sensor's last change of labels. By the place of a change: that of its sensor's one before.
  SharedVector<SensorId> device_sensors;
  SharedVector<std::uint32_t> last_changes;
  SharedVector<std::uint32_t> earlier_changes;

  // Set if it holds only some sensors. It then has only their changes of labels, in order for each
  // sensor, and no firings or imports. Its `loads` and `in_service` may be old.
  std::shared_ptr<const directory::Scope> scope;
  bool is_whole() const { return !scope; }

  std::string_view class_of(GroupId group) const;
  Duration lateness_of(GroupId group) const;
  std::vector<GroupId> groups_in(std::string_view sensor_class) const;  // Its anchor first.

  // Whether the group is in one of these classes. With none given, every group is.
  bool is_in(std::span<const std::string> among, GroupId group) const;
  // Whether the sensor is in one of them, or ever was.
  bool was_in(std::span<const std::string> among, const Sensor& sensor) const;

  // With each sensor's labels as they were at that instant. To be final, the catalogue must know of
  // every change that a read of the instant tells of; `Reader::catalog_at` sees to that.
  Dataset as_of(Instant at) const;
  bool has_labels_of(Instant at) const { return unfixed_changes.empty() && at > labels_changed; }

  // Whether it has each change up to this version, with the instant of any that concerns these
  // sensors, which are sorted; or any sensor, if none is given.
  bool knows_labels(std::uint64_t version, std::span<const SensorId> among = {}) const;

  // Null if there is none, or it is not held.
  const Sensor* find(SensorId id) const;
  const Sensor* find(const std::string& sensor_name) const;

  // Whether each glob is a sensor's name, so that no sensor yet to be registered can match.
  bool has_names(const SensorFilter& filter) const;

  // By id. A glob that is exactly a sensor's name means that sensor, whatever it contains.
  std::vector<SensorId> select(const SensorFilter& filter) const;
};

struct Group {
  enum class State : std::uint8_t {
    forming,  // Its replicas are being made.
    joining,  // It exists, but takes no sensors until the anchor lists it.
    ready,
  };

  struct Replacement {
    enum class Cause : std::uint8_t {
      death,   // The replica that leaves has stayed dead. Up to 0.6.0, any cause.
      asked,   // An operator wants its node emptied.
      spread,  // The copies are to be further apart, or a node that was doubled up is relieved.
      drain,   // Its node is drained.
    };

    NodeId leaving{};
    NodeId joining{};
    Cause cause = Cause::death;
    bool operator==(const Replacement&) const = default;
  };

  GroupId id{};
  std::string dataset;  // Empty for the directory's own group.
  State state = State::forming;
  std::vector<NodeId> roster;     // In position order.
  std::uint64_t roster_term = 0;  // The group's term from which `roster` was taken.
  std::optional<Replacement> replacement;
  bool removed = false;  // It takes no sensor any more, and only keeps its history.
  std::string sensor_class{default_class};
  // Set once it was removed, and pictures may do without it: how many sensors began in it.
  std::optional<std::uint64_t> rests_with;
};

struct Catalog {
  std::uint64_t version = 0;  // A later snapshot has a higher one.
  // A replica that stays dead this long is replaced by a spare. Never, if empty.
  std::optional<Duration> replace_after = std::chrono::seconds(30);
  std::map<NodeId, std::string> racks;  // Of every node. Empty where it is unknown.
  std::map<NodeId, NodeId>
      successors;                   // Who takes the replicas of each node that is being replaced.
  std::map<GroupId, Group> groups;  // The directory's own is among them.
  std::map<std::string, Dataset> datasets;
  std::map<GroupId, std::vector<NodeId>> dropped_groups;  // With the nodes that had their files.
  std::uint64_t restoring = 0;  // Names a restore that has not ended. Nothing is whole meanwhile.
  Life life{};
  std::map<GroupId, Life> dropped_lives;
  std::map<NodeId, std::string> hosts;      // The machine of each node, where it is known.
  std::set<NodeId> drained;                 // Their replicas move away, and they are given none.
  std::map<std::string, bool> credentials;  // By serial number: whether it was revoked.
  std::set<NodeId> drained_for_now;         // Those of `drained` that `rebalance` will put back.
  std::uint64_t drained_version = 0;        // It rises with each change of `drained`.
  std::set<GroupId> forced;                 // A recovery of each has been forced, or was about to.

  std::string_view host_of(NodeId node) const;  // Empty if it is unknown.

  // That of its dataset, dropped or not; or the cluster's, for the directory.
  Life life_of(GroupId id) const;

  Result<> check_not_restoring() const;
  // Only the restore may make or change its replicas meanwhile.
  bool is_restoring(const Group& group) const;

  // Null if there is none.
  const Group* find(GroupId id) const;
  const Dataset* find(const std::string& dataset) const;

  // As `find`, but fails with `not_found` and a message that lists the datasets.
  Result<const Dataset*> dataset(const std::string& name) const;
};

using CatalogPtr = std::shared_ptr<const Catalog>;

}  // namespace freezeframe
