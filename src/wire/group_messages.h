// The messages of the group protocol. Any may be lost, repeated, delayed or reordered.
#pragma once

#include <variant>

#include "wire/epoch.h"
#include "wire/lag_report.h"
#include "wire/listed.h"

namespace freezeframe {

// ---- From a writer ----

// Opens a stream or, repeated with the same nonce, claims more sensors for it. The answer is a
// Committed, from which the writer works out what happened (see `obstacle_to`).
struct Open {
  Slot slot{};
  Nonce nonce{};
  StreamId replaces{};  // The slot's latest stream, or zero if it has none.
  Duration grace{};
  std::string owner;
  std::vector<SensorId> claims;  // Sorted.
  // Set by a standby: replace an open stream only once it has been silent for this long.
  std::optional<Duration> after_silence;
  Term known;  // A standby is answered only when there is a later config than this.
  // Set by one of a pair: it started lately, and may lack records with base times up to this.
  Instant hears_from = beginning_of_time;
  bool side = false;                // Only for a config that `has_side_streams`.
  Nonce with_side{};                // Of a side stream to open in the same term, if the group can.
  bool answers_for_causes = false;  // Always set, for release 0.8.0.
  std::uint64_t run = 0;            // Higher for a later run of the slot. Zero if it is not known.
  WriterId writer{};                // The node fills it in.
  bool of_a_rival = false;          // L5. This side stream logs sensors that another slot writes.
  // Set by a named gateway: when its sources began to listen, by its clock, and how long ago.
  Instant listens_since = beginning_of_time;
  Duration listened_for{};
  std::vector<SensorId> still_absent;         // As in a Finish, of the stream that it `replaces`.
  Instant past_arrivals = beginning_of_time;  // Just past its writer's last move to this group.
};

// An absence ends this long before `listens_since`. Otherwise a first record that was on its way
// would fall inside the absence, whose gap begins only after the last such.
constexpr Duration first_record_age_max = std::chrono::seconds(2);

// How long a replica took to ack a batch. Only the writer can time all the replicas alike.
struct AckTime {
  NodeId node{};
  Duration took{};
};
using AckTimes = boost::container::small_vector<AckTime, 4>;

constexpr Duration deaf_after = std::chrono::milliseconds(20);

// A batch, with the rows that the writer has heard since its last, for replicas to share.
struct Append {
  Batch batch;
  std::vector<Row> rows;
  AckTimes ack_times;  // Each replica's slowest since the last batch.
  // These two tell a slow link from a writer that cannot hear, when a stream makes no progress.
  Instant sent_at = end_of_time;
  bool deaf = false;            // It has heard none of the roster for `deaf_after`.
  WriterId writer{};            // The node fills it in.
  bool takes_only_own = false;  // Always set. Without it the batch is refused (U2).
  bool sealed_ahead = false;    // Until its next batch, it need not be told what is awaited.
  bool ack_can_wait = false;    // That of a later batch will do.
  // Unless an instant is awaited, the next batch may be so much later than usual.
  Duration rest{};
  SealHolder holder;
};

// Asks for the replica's row, or for a Committed if it has a later term or the stream is closed.
struct Poll {
  StreamId stream{};
  Term term;
  bool side = false;
  bool idle = false;       // It only shows that a side stream's writer is alive, and wants no row.
  std::uint64_t sent = 0;  // Batches, before this. A replica that lacks one answers with a Lacking.
  std::uint64_t serial = 0;
  std::uint64_t acked = 0;  // S7
  bool makes_way = false;   // Its writer is silent on purpose, for the other of its pair.
};

// Closes a stream whose batches are all acked.
struct Finish {
  StreamId stream{};
  Nonce withdrawn{};  // Or takes back an Open, and closes its stream if that has just opened.
  // A script found these with no gateway, and has saved no record of them.
  std::vector<SensorId> still_absent;
};

// ---- To a writer ----

struct Refused {
  StreamId stream{};
  Error error;
};

// The batch after `taken` had not come when that Poll did, and the replica has room for it.
struct Lacking {
  struct Gap {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
  };

  StreamId stream{};
  std::uint64_t taken = 0;
  std::uint64_t serial = 0;
  std::vector<Gap> gaps;  // In order: the first of those that had not come. 0.8.0 gives none.
};

// ---- Between replicas ----

// Exactly what a replica has of the holds and the retention. The lists are nearly always empty.
struct Inventory {
  Instant expiry = beginning_of_time;   // The retention starts here, by its count.
  Instant horizon = beginning_of_time;  // It has every late record that was logged after this.
  Instant through = end_of_time;        // It can vouch for nothing later.
  std::vector<Hold> without_records;
  std::vector<Hold> without_late_view;  // Those, and spans of which it has only the saved records.
};

// What a replica's history says of the holds.
struct Keeping {
  std::uint64_t settings_version = 0;  // It will delete nothing more by earlier ones.
  std::vector<Hold> lacking;           // What had expired of their holds.
  // Its horizon, less the length of any older spans that it has beside its holds, while that is
  // past what the retention would now let go.
  Instant short_until = beginning_of_time;
  std::optional<Inventory> inventory;  // Always given.
  // E7. Its base lists files of these spans that it has yet to fetch. The fields above count them
  // as kept.
  std::vector<Hold> unfetched;
};

// What a peer's monotonic clock has at least come to, by its last Hello.
struct UptimeEcho {
  NodeId node{};
  Incarnation incarnation{};
  Duration uptime{};
};

// How much longer than its grace a stream may be silent after that batch, for its backlog.
struct GraceExtension {
  StreamId stream{};
  std::uint64_t batches = 0;
  Duration length{};
};

// What a trusted replica's disk had synced when it stopped (S3 to S5).
struct Pledges {
  struct Held {
    StreamId stream{};
    std::uint64_t count = 0;
  };

  Term promised;
  Term accepted;
  std::vector<Held> held;
};

// S4. From a replica that stops, to one peer; and from that peer to the replica's next incarnation.
struct Farewell {
  Incarnation from{};
  Incarnation to{};
  Pledges pledges;
  std::vector<Incarnation> covers;  // S5. Others that have shown nothing beyond those pledges.
  // Its keeper is leaving a joint config, and may miss every term after the next. So it is void
  // once the keeper has promised one.
  bool lasts_one_term = false;
};
struct Vouch {
  Incarnation to{};
  Pledges pledges;
};

// Only a node that has a site sends this.
struct Sounding {
  std::string site;
  Duration uptime{};
  std::optional<UptimeEcho> echo;  // The receiver's last, plus the time since that came.
};

// Each `knows_` flag is always set, for release 0.8.0.
struct Hello {
  Incarnation incarnation{};
  Term committed;  // The latest term that the sender knows to be committed.
  bool verified = false;
  bool intact = false;  // As in a Report.
  bool answer_wanted = false;
  // Its promise, if it may not propose. Should that term have died, another must start the next.
  Term awaited;
  std::vector<StreamId> heard;  // Their writers have sent it batches lately.
  bool knows_side_streams = false;
  std::vector<Duration> heard_ago;  // For each of those.
  std::optional<RowKey> row_key;
  std::optional<Instant> wall;          // Its wall clock, as it is.
  Instant ceiling = beginning_of_time;  // The group's, if it knows one (C1).
  std::uint64_t settings_version = 0;   // Of its latest config, committed or not.
  std::optional<Keeping> keeping;
  bool full = false;           // Its disk has no room for more records.
  std::optional<Term> branch;  // As in a Report.
  Term accepted;
  bool knows_wide_rows = false;
  std::optional<Duration> uptime;  // As `wall` was read, and so are the echoes.
  std::vector<UptimeEcho> echoes;
  std::vector<GraceExtension> grace_extensions;
  Instant recalled_ceiling = beginning_of_time;  // If it has none: as an earlier process left it.
  bool knows_given_way = false;
  bool has_left = false;  // R3. It is in no roster, and only offers what it keeps.
  // S5. From the note of its last incarnation, which crashed. The answer is a Vouch.
  std::optional<Farewell> crashed;
  std::optional<Sounding> sounding;
  bool knows_tolerances = false;  // Without it the sender is kept out (U2).
  Nodes unheard;                  // Peers from which it has no recent Hello.
  FeatureLevel level{};
};

// Also a replica's ack to a writer.
struct RowUpdate {
  Row row;
  bool answer_wanted = false;
  Instant awaited = end_of_time;  // For a writer: someone waits for a seal that reaches this.
  Instant revision_awaited = end_of_time;  // For a side stream's: for a seal that is past this.
  Instant awaited_next = end_of_time;      // The least after `awaited`.
  bool only_own = false;  // The row is from `only_entry_of`, for this writer's stream.
  bool in_force = false;  // The sender has seen that the row's epoch is (D4). It need not say so.
  bool wants_seals = false;  // For a peer: send each row that seals more, for a while, unasked.
  bool busy = false;  // For a writer: the sender is short of time, so fewer batches would help.
};

struct Fetch {
  StreamId stream{};
  std::uint64_t first = 0;
  bool operator==(const Fetch&) const = default;
};

struct Fetched {
  StreamId stream{};
  std::uint64_t first = 0;
  std::vector<Batch> batches;  // None if the sender lacks the first.
  bool beneath_base = false;   // The sender no longer keeps it as a batch: copy its base.
};

struct Wedge {
  Term term;
  Names names;
  bool knows_side_streams = false;  // Always set, for release 0.8.0.
  FeatureLevel level{};
};

struct Nack {
  Term promised;
};

// S7. What the directory or a writer has seen the group do, in a committed term.
struct Sighting {
  Term term;
  Instant frontier = beginning_of_time;
  StreamId stream{};
  std::uint64_t acked = 0;  // Batches of that stream.
};

struct Report {
  struct Entry {
    StreamId stream{};
    Prefix held;
    Duration silent_for{};
    bool beneath_base = false;          // It is closed, and wholly beneath the sender's base.
    Instant reach = beginning_of_time;  // The greatest seal or stamp of what is held.
  };

  Term term;
  bool verified = false;
  bool intact = false;  // It has an accepted config, holds that config's cuts, and found no damage.
  std::optional<Config> accepted;
  std::vector<Entry> entries;  // For the streams of `accepted`.
  Instant base = beginning_of_time;
  Term retired_in;  // The committed term that once dropped the sender from the roster, if any did.
  std::optional<Term> branch;  // I4. Of its data.
  Instant settled = beginning_of_time;
  // I6. From a disk that may be empty or old: too few other nodes have answered it yet; and the
  // latest branch that those have shown.
  bool canvassing = false;
  Term branch_elsewhere;
  // I8. The sender holds all the records up to the first instant, and every revision before the
  // second, and knows that they are final.
  Instant final_through = beginning_of_time;
  Instant revisions_final_before = beginning_of_time;
  Instant clock = beginning_of_time;  // The latest that it takes the present to be.
  Duration uptime{};                  // Of this incarnation.
  // I6. Enough other nodes have answered its canvass; and where the directory says the group is.
  bool canvassed = false;
  Nodes listed_on;
  std::vector<Sighting> sightings;  // S7. Those that an unverified sender has been told of.
};

// I3. The sender refuses this incarnation, whose data is of another life.
struct Disown {
  Incarnation incarnation{};
};

struct Install {
  Config config;
};

// Also a replica's answer to a writer.
struct Committed {
  Config config;
};

// ---- From an operator ----

// Makes a replica of a new group. Harmless if repeated. The answer is a ReplicaStatus.
struct Create {
  Config config;                 // From `first_config`.
  std::optional<Instant> clock;  // The directory's (C2).
};

// Asks for a change, which takes a term. The answer is a ReplicaStatus: repeat the request, to
// the whole roster, until a config shows the change.
struct Amend {
  struct Replace {
    NodeId leaving{};
    NodeId joining{};
    // `replacements` of the config that the asker saw. A late repeat then cannot undo a later
    // change.
    std::optional<std::uint64_t> after;
    bool at_once = false;  // R1. The group is short of a voter, so the history may follow.
  };

  std::optional<Settings> settings;
  std::optional<Replace> replace;        // Ignored while another replacement is under way.
  std::optional<NodeId> cancel_joining;  // Gives up the replacement that brings this node in.
  bool finish = false;                   // Of an archive. Closes its streams.
  bool trust_disks = false;              // Counts undamaged disks as verified, for a few seconds.
  // I5. With `trust_disks`, for a replica that has no peer left: empty nodes to take their places.
  std::vector<Replace> stand_ins;
  // I8. With `trust_disks`: the operator's clock, and whether the catalogue says that the group is
  // still being formed, so that no client has used it.
  Instant clock = beginning_of_time;
  bool is_forming = false;
  bool is_noted = false;  // I9. The directory has logged this recovery, or is itself forced.
};

// How many of the cluster's groups have copies closer together than its nodes allow.
struct CrowdedGroups {
  std::string shared;         // "host", "rack" or "site".
  std::uint32_t movable = 0;  // The nodes that are running could do better.
  std::uint32_t waiting = 0;  // Only nodes that are down could.
};

enum class Loss : std::uint8_t { nothing, node, host, rack, site };

// The largest thing that the cluster could lose with every group going on.
struct Survival {
  Loss now{};
  Loss at_best{};     // If every node were well, and all copies as far apart as they can be.
  GroupId weakest{};  // One that would not go on after any larger loss.
  bool is_history_at_stake = false;  // That one would go on, but lack some of its history.
};

// What a node says of itself, apart from any group.
struct NodeFacts {
  std::string host;
  std::uint64_t free_bytes = 0;
  // An operator has emptied it, and may be about to switch it off. So until it restarts, or is
  // given a replica for another reason, none is moved to it only to spread copies.
  bool stands_aside = false;
  // These tell one machine under several addresses. A node at a loopback address gives none.
  std::string kernel;
  std::string network;  // Its namespace in that kernel.
};

// I6. Nodes that have no replica and are given none, as the directory's writer knew them.
struct UnusedNodes {
  Nodes drained;
  Nodes gone;  // They have no replica, and have stopped answering.
  // The later list has the later branch of the directory, or else the higher `drained_version`.
  Term branch;
  std::uint64_t version = 0;
  bool operator==(const UnusedNodes&) const = default;
};

// A node that has fallen silent, and gets its place back from the newcomer if it returns in time.
struct VacantPlace {
  NodeId away{};
  NodeId filled_by{};
  Duration left{};
};

struct AskStatus {
  struct Placed {
    GroupId group{};
    Life life{};
  };

  // From the directory's writer, which then wants no answer: the replicas that the node must have.
  std::optional<std::vector<Placed>> placed;
  std::optional<Instant> clock;        // The asker's (C2).
  std::optional<Listed> listed;        // From the directory's writer.
  std::vector<CrowdedGroups> crowded;  // With `placed`, for the node's metrics.
  bool stand_aside = false;  // From the directory's writer: an operator is emptying this node.
  std::optional<Survival> survival;  // As `crowded`.
  Nodes drained;                     // As in `unused`, which a sender may lack.
  Nonce canvass{};                   // I6. It only comes back with the answer.
  // I7. From the directory's writer, which then wants no answer: the group is on these other nodes.
  Nodes moved_to;
  std::optional<UnusedNodes> unused;  // With `placed`.
  bool measures_room = false;         // `NodeFacts::free_bytes` is otherwise up to a second old.
  bool wants_moves = false;
  // E7. From the directory's writer, to a newcomer: the replica that it replaces may yet return.
  Duration history_can_wait{};
  Duration lag_over{};  // Unless it is zero, the answer has the `lag` of so long a span.
  // From the directory's writer, for the replica to keep for the next writer.
  std::optional<VacantPlace> vacancy;
};

// To the directory's writer, from a replica that has met an id which it was not told of (D1), or
// that was left out of its node's placement (I7).
struct AskListing {};

// From a node: the group's dataset was dropped, so delete its files. The answer is a ReplicaStatus.
struct Drop {
  bool passed_on = false;  // By a peer, and not from the directory.
};

// I6. What any node adds to a status.
struct CanvassAnswer {
  Nonce canvass{};                     // As asked.
  Nonce process{};                     // Drawn at each start of the node.
  std::optional<Nodes> drained;        // As in `unused`.
  std::optional<UnusedNodes> unused;   // As the directory last told it. An empty disk cannot say.
  std::optional<std::uint64_t> place;  // O9. A checksum of its address and its data folder.
  // I9. From a replica of a directory that has never been forced: the term that it works in. Its
  // writer adds the group's nodes, unless that has ever been forced.
  Term directory_term;
  Nodes listed_on;
  // S7. From the directory's writer, of the group that has this life.
  std::optional<Sighting> sighting;
  Life sighted_life{};
};

struct ReplicaStatus {
  enum class Role : std::uint8_t {
    absent,      // The node has no replica of this group.
    failed,      // Its disk fails; see `trouble`.
    recovering,  // Restarted, and not yet verified.
    learner,
    member,
    retired,  // Replaced. `config` says by whom.
  };

  struct Progress {
    StreamId stream{};
    Prefix held;
    std::uint64_t delivered = 0;
    Duration silent_for{};
  };

  Role role = Role::absent;
  std::optional<Config> config;  // The latest known to be committed, or else the one accepted.
  View view;
  Instant frontier = beginning_of_time;
  Instant clock;
  std::vector<Progress> streams;  // The open ones.
  Nodes waiting_for;              // Replicas without which this one cannot go on.
  bool intact = false;            // As in a Report.
  std::string trouble;
  std::uint64_t stored_bytes = 0;
  std::uint64_t free_bytes = 0;
  // Since this replica started:
  std::uint64_t written_bytes = 0;
  Duration uptime{};
  std::uint64_t epoch_changes = 0;
  std::uint64_t evictions = 0;  // Of this replica.
  Duration time_as_learner{};

  std::string version;   // Of the program.
  bool full = false;     // Its disk has no room for more records.
  double growth = 0;     // Bytes a second that are added to its blocks; zero if that is unknown.
  bool dropped = false;  // It has had a Drop, and its files are gone.
  std::vector<std::string> warnings;  // Of the whole process, when asked about the directory.
  std::optional<Keeping> keeping;
  Duration clock_jump{};         // By this its wall clock is past `clock`, which does not follow.
  bool clocks_in_doubt = false;  // The group has started, and takes no clock for the time (C2).
  Life life{};                   // Of its data.
  std::optional<Term> branch;    // As in a Report.
  bool node_was_used = false;    // When asked about the directory: it has had any group at all.
  bool missing = false;  // For the node's own monitoring: the catalogue has it here, and it is not.
  std::optional<Listed> listed;  // For a node: what this replica has been told, but the layouts.
  Duration slow_client_by{};     // While in doubt: a client's clock is so far behind the nodes'.
  std::string slow_client;       // Its name, if it is a writer.
  bool awaits_time =
      false;  // It is live and has no ceiling, whether in doubt or for want of a client.
  std::uint32_t free_group_id = 0;  // When asked about the directory: above all that the node has.
  Nodes know_wide_rows;             // For release 0.8.0: itself, and each peer that has greeted it.
  std::optional<NodeFacts> node;    // When asked about the directory.
  std::optional<Instant> time_kept;  // While in doubt: a recalled ceiling that the clocks are past.
  std::uint32_t blocks_overdue = 0;  // Whole blocks of log that wait to be rewritten.
  Nodes know_given_way;              // As with `know_wide_rows`.
  std::optional<double> frontier_speed;  // Lately, in seconds a second.
  std::optional<TierStatus> tier;
  std::optional<CanvassAnswer> canvassed;
  // I6. Set while a term waits and this disk does not count: the nodes that have not answered it.
  // None, if it is a later branch that stands in the way.
  std::optional<Nodes> uncanvassed;
  Nodes unheard;          // Peers that it has not heard lately.
  Nodes know_tolerances;  // As with `know_wide_rows`.

  struct Move {
    Instant after;
    SensorId sensor{};
    GroupId to{};
  };
  std::optional<std::vector<Move>> moves;  // If wanted: all out of this group that it has noted.
  std::optional<Instant> final_through;    // As in a Report. Release 0.8.0 gives none.
  // Peers that are up, but were left out of the view for most of the last ten seconds; and those of
  // them that were for most of the last minute.
  Nodes lagging;
  Nodes limping;
  std::optional<LagReport> lag;
  std::vector<Duration> unheard_for;   // For each of `unheard`.
  std::optional<VacantPlace> vacancy;  // As the directory last told it.
  Duration clock_behind{};             // Every peer that is up has a clock at least so far ahead.
  bool disks_are_old = false;  // S7. The trusted disks lack what the group was seen to have.
};

using GroupMessage =
    std::variant<Append, RowUpdate, Open, Poll, Finish, Refused, Hello, Fetch, Fetched, Wedge, Nack,
                 Report, Install, Committed, Create, Amend, AskStatus, ReplicaStatus, Drop, Lacking,
                 Disown, Farewell, Vouch, AskListing>;

}  // namespace freezeframe
