// A batch: the unit that a gateway encodes once, and that replicas store, deliver and ack.
#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "freezeframe/error.h"

namespace freezeframe {

// Given out by a group's configs, from 1 upwards, and never twice.
enum class StreamId : std::uint64_t {};

// A prefix of a stream: its first `count` batches, of which the last has this seal.
struct Prefix {
  std::uint64_t count = 0;
  Instant seal = beginning_of_time;
  auto operator<=>(const Prefix&) const = default;
};

// The largest body of a batch. A writer with more to send cuts several batches.
constexpr std::size_t batch_size_max = 4 << 20;

// Of a dataset, with those that are retired. The directory keeps each in memory.
constexpr std::uint32_t sensors_max = 40'000'000;

struct Batch {
  StreamId stream{};
  std::uint64_t number = 0;  // From 1.
  Instant seal;              // No later batch of the stream holds a stamp at or before this.
  // They span the saved records' stamps, which may reach past the seal, and are upside down if
  // there are none. `greatest` may be later still, to raise the stream's logging stamp (L6).
  Instant least = end_of_time;
  Instant greatest = beginning_of_time;
  std::uint64_t checksum = 0;  // Of all the other fields.
  SharedBytes body;            // An encoded BatchContent; empty if that is.
  bool side = false;           // Of a side stream, so `seal` is its logging stamp.

  Prefix prefix() const { return {number, seal}; }
};

// A fact about a sensor, kept in its stream so that the sensor's next writer inherits it. A later
// note replaces an earlier one.
struct SensorNote {
  // Records stamped after `after` are in `group`.
  struct Move {
    GroupId group{};
    Instant after;
    Instant last = beginning_of_time;  // Its greatest stamp, if a restore has cut `clock`.
  };

  SensorId sensor{};
  std::optional<Move> move;
  std::optional<Bytes> clock;  // The correction in force, in the gateway's own encoding.
};

// The ends of time mean "none" and "all", so no record is stamped at either.
constexpr Instant nearest_stampable(Instant time) {
  return std::clamp(time, beginning_of_time + Duration{1}, end_of_time - Duration{1});
}

struct BatchContent {
  Records saved;
  Records rejected;              // The late log. The stamp of each is its base time.
  std::vector<Verdict> reasons;  // One for each rejected record.
  std::vector<SensorNote> notes;
  Bytes edits;  // Only in the directory's group.

  bool is_only_rejections() const { return saved.empty() && notes.empty() && edits.empty(); }
  bool empty() const { return rejected.empty() && is_only_rejections(); }
  void clear();
};

// An encoded BatchContent, with the span of its saved records' stamps.
struct Body {
  SharedBytes bytes;
  Instant least = end_of_time;
  Instant greatest = beginning_of_time;
};

class SheetWriter;

// Finishes the writer, whose sheets stand in place of `rest.saved`.
Body encode_body(SheetWriter& saved, const BatchContent& rest);

// The saved records decode by layout and sensor, and otherwise in the order given. `order` gets the
// row of `content.saved` for each of them.
Body encode_body(const BatchContent& content, std::vector<std::uint32_t>* order = nullptr);

Batch make_batch(StreamId stream, std::uint64_t number, Instant seal, Body body, bool side = false);
Batch encode_batch(StreamId stream, std::uint64_t number, Instant seal, const BatchContent& content,
                   bool side = false);

bool checksum_matches(const Batch& batch);

// Replaces `content`, reusing its memory. Safe on any bytes. Fails if a stamp lies outside the
// batch's span. Does not look at the checksum.
Result<> decode_batch(const Batch& batch, BatchContent& content);
Result<> decode_body(const SharedBytes& body, BatchContent& content);

}  // namespace freezeframe
