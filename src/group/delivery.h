// D3 to D6 and V1 to V5: this replica's row and view, and what the rows show to be delivered.
#pragma once

#include "base/few.h"
#include "group/agreement.h"
#include "group/pace.h"

namespace freezeframe::protocol {

class Delivery {
 public:
  explicit Delivery(ReplicaState& state) : state_(state), pace_(state), agreement_(state) {}

  void on_row(const Row& row);
  void on_ack_times(const AckTimes& times) { pace_.on_ack_times(times); }
  void on_hello(NodeId from, const Hello& hello) { pace_.on_hello(from, hello); }
  Duration patience() const { return pace_.patience(); }

  // Brings this replica's row up to date with the store, and its epoch with the vote.
  void update_row(Now now);

  // V5, as in Standing.
  void move_to(const Epoch& wanted);
  bool follows_askers() const;

  bool is_in_step() const { return pace_.is_in_step(row_); }

  // Follows or makes a change of view, and raises `delivered` and the frontier.
  Pace::Advice advance();

  // Null unless the replica is active: no row may leave it otherwise (D3).
  const Row* row() const;

  Instant frontier() const { return frontier_; }
  Instant late_frontier() const { return late_frontier_; }
  Instant sides_sealed() const;
  std::uint64_t delivered(StreamId stream) const;

  // Whether this replica holds batches that it does not yet know to be delivered.
  bool holds_undelivered() const { return holds_undelivered_; }

  // Rise each time that the row changes, and that something is delivered.
  std::uint64_t row_changes() const { return row_changes_; }
  std::uint64_t deliveries() const { return deliveries_; }

  void describe(ReplicaStatus& status) const;

 private:
  void note_row_changed();
  void enter_term(const Config& config);
  void adopt(const View& view);
  void raise_frontier();
  std::uint64_t agreed(const Stream& stream) const;
  Instant side_sealed_in(const Config& config) const;
  Instant sealed_in(const Config& config) const;

  ReplicaState& state_;
  Pace pace_;
  Agreement agreement_;
  Row row_;
  View view_in_force_;  // The last that it knows of in the row's term, or else the first.
  FewByKey<StreamId, std::uint64_t, 2> delivered_;  // Of the streams in `delivered_term_`.
  Term delivered_term_;
  Instant frontier_ = beginning_of_time;
  Instant late_frontier_ = beginning_of_time;
  bool holds_undelivered_ = false;
  bool has_new_rows_ = false;  // Since the frontier was last worked out.

  std::uint64_t row_changes_ = 0;
  std::uint64_t deliveries_ = 0;
  std::uint64_t epoch_changes_ = 0;
  std::uint64_t evictions_ = 0;
  Duration time_as_learner_{};
  Duration counted_to_{};
};

}  // namespace freezeframe::protocol
