// Between a reader, a collector and a replica. docs/read-path.md tells how they are used.
#pragma once

#include <variant>

#include "wire/collector_id.h"
#include "wire/epoch.h"
#include "wire/query.h"

namespace freezeframe {

// Unique among one reader's reads, and among those of its earlier runs.
enum class ReadId : std::uint64_t {};

// V7. Names one asker to one group. Zero is none.
enum class ProxyToken : std::uint64_t {};

// A replica parks this until it can answer, or for `wait`. Repeating it is harmless.
struct Read {
  ReadId id{};
  Query query;
  Duration wait{};
  bool provisional = false;  // Answer as soon as the instant is held here, with your row.
  bool notice_only = false;  // Say when you could answer, and leave out the answer.
  bool repeated = false;     // The reader has not heard for a while, and wants a sign of life.
  std::uint32_t groups_known = 0;  // How much of the anchor's list the reader has seen.
  Duration slack{};  // A provisional read can do with being held this much later than it could be.
  // For this long, also send `news` whenever your row seals more, and want that every `slack`.
  Duration subscription{};
  // V5: the asker is waiting for a member that this view leaves out. Adopt it, if it is of your
  // term and ahead of your own.
  std::optional<Epoch> wanted_epoch;
  std::optional<Instant> clock;  // The reader's (C2). A collector says the end of time.
  // It is of a live instant, and of this replica only. Answer once that is final, with no receipt.
  bool alone = false;
  bool others_hurry = false;  // Two other replicas are telling the writers of this instant.
  ProxyToken proxy_for{};     // V7: the asker would take your proxy.
  // Not zero in a repeat. If you have sent a long answer already, only give this back.
  std::uint32_t reminder = 0;
};

struct ReadReply {
  enum class Outcome : std::uint8_t {
    parked,       // The instant is not stable here yet. Another reply will follow.
    working,      // It is, and the answer is being read from disk. Another reply will follow.
    provisional,  // Final if the term of `row` turns out to be stable at the instant.
    final,
    refused,
    news,  // Of no read: only the row, for a subscriber.
  };

  ReadId id{};
  Outcome outcome = Outcome::refused;
  Instant frontier = beginning_of_time;
  // From the replica's current config, so that a reader follows replacements.
  Term term;
  Nodes roster;
  Nodes next_roster;
  std::vector<GroupId> groups;  // With the anchor's answer, if it lists more than `groups_known`.
  std::optional<Row> row;
  std::optional<QueryAnswer> answer;
  std::optional<Error> error;
  std::optional<std::uint64_t>
      progress;  // With `working`. It stays the same if the disk has stalled.
  // W3. With a row: the sum of the read's instant; in news, those of the instants since the last.
  // A replica that has no sums is taken to agree with any.
  std::optional<std::vector<RunningSum>> sums;
  bool crowded = false;   // So many read here that each should ask one replica `alone`.
  ProxyToken proxy{};     // V7: that asker, and no other, has it for the epoch of `row`.
  bool has_room = false;  // For the whole crowd, whose readers should all ask the same replica.
  // With `working`: the answer went before this `reminder` came. This follows it through every
  // queue, so an answer that is still missing was lost.
  std::uint32_t answered_before = 0;
};

// The sensors that a query asks for. Null for a digest, which covers them all.
template <class MaybeConstQuery>
auto selection_of(MaybeConstQuery& query) -> decltype(&std::get<PictureQuery>(query).sensors) {
  if (auto* picture = std::get_if<PictureQuery>(&query)) return &picture->sensors;
  if (auto* range = std::get_if<RangeQuery>(&query)) return &range->sensors;
  if (auto* late = std::get_if<LateQuery>(&query)) return &late->range.sensors;
  if (auto* summary = std::get_if<SummaryQuery>(&query)) return &summary->sensors;
  return nullptr;
}

// ---- Between a reader and a collector ----

// One group's part in a read.
struct Question {
  GroupId group{};
  Nodes roster;  // From the catalogue. The replicas themselves may know better.
  Query query;
  std::uint32_t groups_known = 0;  // As in a Read.
  Life life{};                     // Of the dataset.
};

// Always final.
struct Answer {
  NodeId from{};
  QueryAnswer content;
  Instant frontier = beginning_of_time;
  std::vector<GroupId> groups;  // As in a ReadReply.
};

constexpr Duration share_wait_max = std::chrono::seconds(10);

// A collector replies only if it gets every answer within `wait`. A repeat replaces a request that
// is still waiting.
struct AskShare {
  ReadId id{};
  std::vector<Question> questions;  // For a picture.
  Duration wait{};
  bool spare = false;  // Only say when the answer is ready. The twin is to send it.
};

struct ShareReply {
  ReadId id{};
  std::vector<Answer> answers;  // None if it only says that it is ready.
};

using ReadMessage = std::variant<Read, ReadReply, AskShare, ShareReply>;

}  // namespace freezeframe
