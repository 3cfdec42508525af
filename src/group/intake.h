// D1: the way into the log. Batches are checked, and stored strictly in order.
#pragma once

#include <map>

#include "group/resumption.h"
#include "group/state.h"

namespace freezeframe::protocol {

class Intake {
 public:
  Intake(const ReplicaState& state, const Resumption& resumption)
      : state_(state), resumption_(resumption) {}

  // From a writer. Stores the batch, or keeps it until it can be stored. An error means that the
  // batch is invalid or that the disk is full. Here and in `on_turn`, `now` is a vouched one.
  Result<> offer(Batch batch, WriterId writer, Now now);

  // D10. The stream's own writer would be acked for a batch that is not the one stored.
  bool is_anothers(StreamId stream, WriterId sender) const;

  // From a peer, which has already held its seal against the clock (D2).
  Result<> take_fetched(const Batch& batch);

  // Stores the kept batches whose turn has come.
  Uptime on_turn(Now now);

  bool has_room() const;
  bool is_empty() const { return early_.empty(); }

  // Nothing, unless a batch that the writer has sent is missing and could be stored.
  std::optional<Lacking> gap_before(const Poll& poll) const;

  // Whether the stream's next batch has come, and waits here.
  bool keeps_next_of(StreamId stream) const;

  // Such a batch waits until this replica's clock has come near its seal and its stamps.
  bool is_too_far_ahead(const Batch& batch, Instant clock) const;

 private:
  enum class Readiness { ready, early, useless };

  Readiness readiness_of(const Batch& batch, Now now) const;
  bool waits_for_writers(const Stream& stream, Uptime now) const;
  Instant greatest_own_time(const Batch& batch) const;
  void note_max_skew(Instant clock);
  bool is_past_end(const Batch& batch) const;
  Result<> append(const Batch& batch);
  Result<> check_place(const Batch& batch) const;
  Result<> check_content(const BatchView& view) const;
  void keep(Batch batch, WriterId writer);

  const ReplicaState& state_;
  const Resumption& resumption_;
  // Without these, a replica that fetches to close a gap would drop the live batches meanwhile,
  // and so open the next gap.
  std::map<std::pair<StreamId, std::uint64_t>, std::pair<Batch, WriterId>> early_;
  std::size_t early_bytes_ = 0;
  // P10. Batches that were built before `max_skew` was lowered may be stamped up to this.
  Instant stamps_allowed_ = beginning_of_time;
  Instant clock_ = beginning_of_time;  // As of the last turn.
  Duration max_skew_{};                // As of the last turn.
  // By checksum. A batch that waits is looked at on every turn.
  mutable std::map<std::uint64_t, Instant> own_times_;
};

}  // namespace freezeframe::protocol
