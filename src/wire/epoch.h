// What a group agrees on (its config), and what each replica says of itself (its row).
// docs/protocol.md defines the rules that the comments cite, such as D4.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string>

#include "freezeframe/name_changes.h"
#include "wire/batch.h"
#include "wire/feature_level.h"
#include "wire/running_sum.h"
#include "wire/tier_facts.h"

namespace freezeframe {

// Drawn at random each time a replica starts. Zero names nobody.
enum class Incarnation : std::uint64_t {};

// Drawn at random for each opening of a stream.
enum class Nonce : std::uint64_t {};

// D10. A writer's process, as the node that it has dialled names it.
enum class WriterId : std::uint64_t {};

// A writer's place in a group, usually a hash of its name. It has at most one open stream.
enum class Slot : std::uint64_t {};
constexpr Slot clock_slot{0};

// Nobody takes over a side stream, so each has a slot of its own.
constexpr Slot side_slot(Nonce nonce) { return Slot{raw(nonce)}; }

// A roster, or the members of an epoch. A roster is in position order.
using Nodes = boost::container::small_vector<NodeId, 4>;

bool contains(const Nodes& nodes, NodeId node);

struct Term {
  std::uint64_t counter = 0;
  NodeId proposer{};
  Incarnation incarnation{};
  auto operator<=>(const Term&) const = default;
};

struct View {
  std::uint64_t number = 0;
  Nodes members;  // Sorted.
  bool operator==(const View&) const = default;
  bool operator<(const View& other) const {
    return std::tie(number, members) < std::tie(other.number, other.members);
  }
};

struct Epoch {
  Term term;
  View view;
  bool operator==(const Epoch&) const = default;
  bool operator<(const Epoch& other) const {
    return std::tie(term, view) < std::tie(other.term, other.view);
  }
};

// Keeps the instants in [from, to] past retention.
struct Hold {
  Instant from;
  Instant to;
  bool operator==(const Hold&) const = default;
};

enum class DatasetKind : std::uint8_t { live, archive };  // The directory is an open archive.

// A dataset's settings, as each of its groups holds them.
struct Settings {
  std::uint64_t version = 0;  // A group takes only settings newer than its own.
  DatasetKind kind = DatasetKind::live;
  Duration lateness = std::chrono::milliseconds(2);
  Duration max_skew = std::chrono::milliseconds(100);
  std::optional<Duration> retention;  // For ever if empty.
  std::vector<Hold> holds;
  // In the dataset's anchor: all its groups. In another class's: those of the class. It only grows.
  std::vector<GroupId> groups;
  // The `version` at which a sensor that began in this group last got new labels.
  std::uint64_t labels_version = 0;
  bool majority_frontier = false;  // D8
  // The `version` of the last such change that bears on which sensors a picture leaves out.
  std::uint64_t omissions_version = 0;
  TierSettings tier;
  std::vector<Hold> lost;    // A restore has left out the instants in (from, to].
  std::string sensor_class;  // Empty for the default one.
  bool idle = false;  // It takes no sensor, so its clock stream need not wait out `lateness`.
  std::optional<Duration>
      rollup;  // The step of the totals that outlive the records. None if empty.
  std::optional<Duration> rollup_retention;  // For ever if empty.
  Instant unchecked_from = end_of_time;     // E1. A trigger may yet need the instants from here on.
  std::vector<Hold> rollup_holds;           // The rollups of these outlive `rollup_retention`.
  std::optional<NameChanges> name_changes;  // Empty if an earlier release has passed these on.
  bool trusts_disks = false;                // S6. No disk is ever put back from a copy.
};

struct Stream {
  StreamId id{};
  Slot slot{};
  Nonce nonce{};
  Instant floor;  // The seal of batch 0.
  Prefix cut;     // All of this is delivered. Once the stream is closed, it is the end.
  bool closed = false;
  Duration grace{};
  std::string owner;                       // The writer's name, for messages.
  std::vector<SensorId> claims;            // Sorted. No other open stream has any of these.
  Instant hears_from = beginning_of_time;  // As in its Open.
  // It claims no sensor and carries only the late log. Its floor and seals are of logging time.
  bool side = false;
  bool answers_for_causes = false;  // As in its Open.
  std::uint64_t run = 0;            // Likewise.
  WriterId writer{};                // Likewise.
  bool of_a_rival = false;          // Likewise.
  RunningSum cut_sum{};
  bool split = false;  // Its writer has sent the replicas different batches, so it is closed.
  std::vector<BatchSum> void_batches;  // W5. Whoever has one drops it, and all after it.
  LastBatches reported;                // W4. Only in the config of a Report: what its sender holds.
  std::vector<SensorId> found_absent;  // Sorted. A script's claims that ended an absence.
  Instant reach = beginning_of_time;   // No record within the cut is stamped past this.

  bool takes_from(WriterId sender) const { return writer == sender; }
  bool holds_frontier() const { return !closed && !side; }
  bool writer_holds_frontier() const { return holds_frontier() && slot != clock_slot; }
};

// These sensors had no gateway: from the last seal of a stream that was closed for its silence, to
// the floor of the next that claimed them.
struct Absence {
  std::vector<SensorId> sensors;  // Sorted.
  Instant from;
  Instant to = end_of_time;
  bool until_record = false;  // A script has the sensors, so it ends at each one's first record.
  Instant reach = beginning_of_time;  // Their last writers' records may be stamped up to this.
};

// Absences of the same sensors, all of which have ended.
struct FormerAbsences {
  std::vector<SensorId> sensors;
  std::vector<Hold> spans;
  bool until_record = false;  // A script has the sensors, so it ends at each one's first record.
};

// The step of the rollups that had fallen due, up to an instant, when the settings changed.
struct FormerRollup {
  Instant due_through;
  Duration step{};
};

struct Name {
  NodeId node{};
  Incarnation incarnation{};
};
using Names = std::vector<Name>;

bool has_name(const Names& names, NodeId node, Incarnation incarnation);

// I4. A forced term starts a new branch of the group's history. Of the disks of any other branch,
// only those that it heard are known to hold nothing that it lacks.
struct Recovery {
  struct Heard {
    NodeId node{};
    Term accepted;
    bool operator==(const Heard&) const = default;
  };

  Term term;  // It names the branch. Zero for the first.
  std::vector<Heard> heard;
  Instant bound;
};

// I8. What a forced term gave up, since the missing replicas may have answered for it.
struct GivenUp {
  Instant after;            // Reads of the instants after this,
  Instant revisions_after;  // and of the revisions after this,
  Instant through;          // up to this, are `lost`.
  bool operator==(const GivenUp&) const = default;
};

// The group took a newer `labels_version` in a term. Old steps are merged with their neighbours.
struct LabelsStep {
  std::uint64_t version = 0;
  Instant since;  // No instant up to here has labels that this step brought.
  Instant bound;  // Every answer past this tells of them.
  Instant clock;  // Of the replicas, in that term.
};

struct Config {
  Term term;
  Nodes roster;
  Nodes next_roster;  // Empty except during a replacement (R1).
  Names names;
  Nodes first_members;
  Instant bound = beginning_of_time;  // Everything up to here is within the cuts.
  std::vector<Stream> streams;        // By id.
  std::uint64_t streams_opened = 0;
  // Closed streams that lie wholly before this instant may have been dropped from `streams`.
  Instant forgotten = beginning_of_time;
  Settings settings;
  bool joint = false;  // `next_roster` has caught up, and a majority of it is needed too.
  std::uint64_t replacements = 0;  // How many have been begun.
  // L1. Set for good once the whole roster of a live group knows of side streams: the first
  // revision of its late log.
  std::optional<Instant> revisions_from;
  std::vector<Absence> absences;     // The latest, oldest first. No rule depends on them.
  std::optional<Recovery> recovery;  // The last. Empty if an earlier release built this config.
  // Above every id that was claimed or listed. A catalogue with fewer sensors has lost some.
  std::uint64_t sensors_claimed = 0;
  // The latest, oldest first. So a replica that was away makes the rollups that its peers made.
  std::vector<FormerRollup> former_rollups;
  std::vector<FormerAbsences> former_absences;  // Those that `absences` had no room for.
  std::vector<Hold> absences_unknown;           // In order. They cover all that were forgotten.
  FeatureLevel level{};                         // U1. Every replica has it. It never falls.
  std::vector<GivenUp> given_up;                // Oldest first. It only grows.
  std::vector<LabelsStep> labels_steps;         // Oldest first.

  bool shares_branch(const Config& other) const {
    return !recovery || !other.recovery || recovery->term == other.recovery->term;
  }

  // Whether that replica's disk, of that branch, may go on under this config.
  bool continues(const Recovery::Heard& disk, std::optional<Term> branch) const;
  bool has_side_streams() const { return revisions_from.has_value(); }
  Nodes replicas() const;  // Of both rosters.
  bool is_majority(const Nodes& nodes) const;
  bool finished() const { return bound == end_of_time; }
  const Stream* find(StreamId id) const;
  const Stream* find(Nonce nonce) const;
  const Stream* latest_in(Slot slot) const;
};

// What a new group starts from. It names nobody, so the first term needs the whole roster.
Config first_config(const Nodes& roster, const Settings& settings,
                    Instant bound = beginning_of_time);

// D9. Drawn at each start of a node, and told only to other nodes.
struct RowKey {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
};
enum class RowTag : std::uint64_t {};

struct Row {
  struct Entry {
    StreamId stream{};
    std::uint64_t mark = 0;  // What the sender held when it entered the epoch.
    std::uint64_t held = 0;
    RunningSum sum{};  // Of those.
  };

  NodeId from{};
  Epoch epoch;
  boost::container::small_vector<Entry, 2> entries;  // One for each open stream, by id.
  Instant sealed;         // The sender holds everything up to here, though it may not be delivered.
  Instant clock;          // The sender's wall clock.
  bool any_two = false;   // The rows of any two replicas deliver in this term (D8).
  RowTag tag{};           // Shows its sender's peers that a relay has not changed it (D9).
  bool has_sums = false;  // Always set, for release 0.8.0.

  std::uint64_t held(StreamId stream) const;  // Zero if that stream has no entry.
};

}  // namespace freezeframe
