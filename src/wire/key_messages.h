// What a gateway asks a replica about keys. Each request is repeated until it is answered.
#pragma once

#include <variant>

#include "base/host.h"
#include "freezeframe/token.h"
#include "wire/epoch.h"
#include "wire/key_runs.h"
#include "wire/query.h"

namespace freezeframe {

// G1: where these sensors' earlier writers left off. Answered once `term` is current.
struct AskTails {
  std::uint64_t request = 0;
  Term term;
  std::vector<SensorId> sensors;  // Sorted.
  std::optional<Instant> recent_after;
};

struct Tails {
  std::uint64_t request = 0;
  std::vector<SensorTail> tails;  // Of the sensors that the group has heard of.
  // Their saved records stamped after `recent_after`, and the latest of each before. A record that
  // was overtaken on its way may still have to fit between two of these.
  std::vector<SharedBytes> recent;
  Instant frontier = beginning_of_time;  // They show any move from before this.
};

struct BatchId {
  StreamId stream{};
  std::uint64_t number = 0;
  bool operator==(const BatchId&) const = default;
};

// The verdicts of keys that may be retries. It is answered once `term` is current, the first
// `count` batches of the asker's stream are delivered and the frontier has reached `frontier`. Then
// "not found" means "never judged here".
struct AskVerdicts {
  std::uint64_t request = 0;
  Term term;
  StreamId stream{};
  std::uint64_t count = 0;
  Instant frontier = beginning_of_time;
  std::vector<Key> keys;
  Instant since = beginning_of_time;  // None was stamped, or rejected, before this.
  Instant until = end_of_time;        // Or after this.
  // Nothing live waits for it. It takes its turn with others such, in a bounded share of a core.
  bool paced = false;
  // It also waits until this revision is final. Then an entry that was logged by that instant is
  // known to be its key's first, or not to be.
  Instant revision = beginning_of_time;
  StreamId side_stream{};  // The asker's other stream, which is waited for as the first is.
  std::uint64_t side_count = 0;
  std::optional<std::vector<BatchId>> or_delivered;  // These will do in place of all that.
  // In any case it waits until every open side stream has sealed past this. No frontier need move.
  Instant sides_past = beginning_of_time;
};

struct FoundVerdicts {
  std::uint64_t request = 0;
  SharedBytes saved;  // Encoded tables.
  SharedBytes rejected;
  std::vector<Verdict> reasons;
  std::vector<Key> expired;  // They may have had a verdict that is now past retention.
  Retained retained;
  std::vector<Instant> logged;  // Of each that is rejected.
};

// Which of many keys have a verdict, saved or rejected: for a backlog, and as a standby's evidence.
// It waits as an AskVerdicts does, and is paced. Only for a config that `has_side_streams`.
struct AskKeys {
  std::uint64_t request = 0;
  Term term;
  StreamId stream{};
  std::uint64_t count = 0;
  Instant frontier = beginning_of_time;
  KeyRuns keys;  // At most `keys_asked_max` keys in all.
  Instant since = beginning_of_time;
  Instant until = end_of_time;
  StreamId side_stream{};
  std::uint64_t side_count = 0;
  bool with_fingerprints = false;
};

struct KnownKeys {
  std::uint64_t request = 0;
  KeyRuns known;
  KeyRuns expired;
  Instant frontier;  // The search covered every batch up to a seal at this instant.
  Term term;         // No stream opened after this has raised that frontier.
  Retained retained;
  std::vector<std::uint64_t> fingerprints;  // If asked for, as in `FoundRuns`.
};

// Asks to be told when these records are delivered.
struct AwaitCauses {
  struct Cause {
    Key key;
    Instant not_before;
  };
  std::vector<Cause> causes;
};

struct CauseNews {
  struct Delivered {
    Key key;
    Verdict verdict = Verdict::saved;
    Stamp stamp;
    std::uint64_t content = 0;  // Of one that is saved. See content_mark.h.
  };

  // Sent only in answer to a repeated request.
  struct Missing {
    Key key;
    std::uint64_t progress = 0;     // It changes while the sensor's writer, or else any, gets acks.
    Instant seal = end_of_time;     // That writer's.
    StreamId stream{};              // Of which `progress` batches have been searched.
    std::vector<GroupId> moved_to;  // Where its sensor has ever gone from here.
    bool writer_answers = false;    // It has a live writer, or may get one, which can be asked.
    Term term;                      // Of the config that shows the writer, or none.
  };

  // K2. The sender, which is active in this committed term, holds a batch that saves the record.
  struct Synced {
    Key key;
    Stamp stamp;
    Term term;
    BatchId batch;
    RunningSum sum{};  // Of the stream, up to that batch.
    std::uint64_t content = 0;
  };

  std::vector<Delivered> delivered;
  std::vector<Missing> missing;
  std::vector<Synced> synced;
  std::vector<Key> out_of_reach;  // Only history that cannot be read now could have these.
};

// Asks the replicas to report these causes as they sync them, and their writer to send them soon,
// or to say what has become of them. Gateways have no link to each other, so a replica passes it
// on.
struct AskWriter {
  struct Detail {
    Duration age{};         // Since the effect arrived.
    bool repeated = false;  // Then the writer says so if it holds the cause.
    bool urgent = false;    // Then it reads on for the cause, even if it has no room.
    Uptime arrived;         // By the asker's clock. It only comes back with the answer.
    bool holds_seal = false;
    bool behind_others = false;  // Then the effect closes no cycle yet, and needs no chain.
    // If it is urgent: the base time of the oldest effect that it keeps waiting, perhaps through
    // others. A writer reads on for none that is younger than its own oldest.
    Instant urgent_for = beginning_of_time;
    bool is_reported = false;   // The replicas are to report it; or, to the writer, they will.
    bool is_passed_on = true;   // Otherwise another replica is asked to.
    std::uint64_t content = 0;  // As in the effect's token.
  };

  // A record that a standby has and the group lacks, and that only a writer can judge.
  struct Handed {
    Key key;
    SensorTime time;
    std::uint32_t flags = 0;
    Bytes values;
    std::vector<Token> causes;
    std::optional<Key> follows;  // Of its count, and handed too. It must not be judged before that.
  };

  struct SensorRun {
    SensorId first{};
    SensorId last{};
    bool operator==(const SensorRun&) const = default;
  };

  std::vector<Key> keys;
  Peer asker{};                 // As that replica knows it.
  std::vector<Detail> details;  // One for each key, or none.
  std::vector<Handed> handed;   // For whoever writes in `slot`. They get no answer.
  Slot slot{};
  // For that writer too, and alone: the sensors that its standby has not given up, in order.
  std::optional<std::vector<SensorRun>> awaited;
  Instant awaited_at = beginning_of_time;  // The standby had read its sources through then.
};

struct WriterNews {
  // The writer has it or may yet get it. `chain` has the effect that it waits behind, then the one
  // that that one's cause waits behind, and so on.
  struct Held {
    Key key;
    std::vector<Key> chain;
  };

  // It will never be in this stream, unless within the first `count` batches.
  struct Released {
    Key key;
    std::optional<GroupId> moved_to;
    Uptime arrived;  // As in the question.
  };

  Peer asker{};
  std::vector<CauseNews::Delivered> acked;
  std::vector<Key> unknown;  // They are to be sought in the log.
  std::vector<Key> lost;     // They are new, and were due by now.
  std::vector<Held> held;
  std::vector<Released> released;
  StreamId stream{};  // Zero if a replica answers, for want of a writer.
  std::uint64_t count = 0;
  bool stalled = false;          // The writer gets no acks, so its stream may be closed.
  std::vector<Uptime> lost_for;  // The `arrived` of the question about each that is lost.
  Term term;                     // In which the writer's stream is open.

  // Alone, in answer to a standby's: the same of the writer.
  std::optional<std::vector<AskWriter::SensorRun>> awaited;
  Instant awaited_at = beginning_of_time;
  Duration stalled_for{};  // With that: how much of each second its machine has lately taken.
};

// A standby keeps only the records past the frontier.
struct AskFrontier {
  Instant since = beginning_of_time;
  std::optional<Uptime> asked_at;  // By the asker's clock. It only comes back with the answer.
  Slot slot{};                     // The asker's.
};

struct Frontier {
  Instant frontier;
  Instant since = beginning_of_time;  // As asked.
  std::vector<MovedSensor> moves;     // Out of the group, in [since, frontier).
  Term term;                          // No stream opened after this has raised the frontier.

  // The replica's clock, read after that. A standby gets no rows, and sets its own by these.
  struct Reading {
    Uptime asked_at;
    Instant clock;
    Instant ceiling = beginning_of_time;  // The time that its group has kept, if it is known (C4).
    Instant wall = beginning_of_time;     // Its wall clock, even if that is past the ceiling.
  };
  std::optional<Reading> reading;

  // The delivered seal of that slot's open stream. Another writer may hold the frontier far behind.
  Instant slot_sealed = beginning_of_time;
  Duration slot_delay{};  // How long its last batch took to come, by two wall clocks.
};

// A gateway that hears nothing from a group asks a replica of another for that one's frontier. This
// goes from there to the replica that it names, and comes back the same way with the answer.
struct RelayedFrontier {
  GroupId of{};
  NodeId replica{};
  GroupId via{};
  Peer asker{};  // As the replica of `via` knows it.
  std::optional<Instant> frontier;
};

using KeyMessage =
    std::variant<AskTails, Tails, AskVerdicts, FoundVerdicts, AwaitCauses, CauseNews, AskFrontier,
                 Frontier, AskWriter, WriterNews, AskKeys, KnownKeys, RelayedFrontier>;

}  // namespace freezeframe
