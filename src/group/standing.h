// What the services beside a replica may ask of it.
#pragma once

#include "base/host.h"
#include "wire/epoch.h"

namespace freezeframe {

class Standing {
 public:
  virtual ~Standing() = default;

  // Whether it has caught up since it started. Until then it answers nothing (D7).
  virtual bool verified() const = 0;

  // The highest committed config whose cuts it holds. Never null once it is verified.
  virtual const Config* current() const = 0;

  // Everything up to here is delivered and held (D6).
  virtual Instant frontier() const = 0;

  // The same for the late log: every revision before this is final (L3).
  virtual Instant late_frontier() const = 0;

  // The part of that which is up to the open side streams. It falls when one opens.
  virtual Instant sides_sealed() const = 0;

  // Someone waits here for either to pass `revision`. Call it again on each turn.
  virtual void await_revision(Instant revision) = 0;

  // How many of the stream's batches are both delivered and held.
  virtual std::uint64_t delivered(StreamId stream) const = 0;
  virtual Instant delivered_seal(StreamId stream) const = 0;
  virtual Duration delay_of(StreamId stream) const = 0;  // As `Frontier::slot_delay`.

  // The gateway that was last heard writing the stream, while it is connected.
  virtual std::optional<Peer> writer_of(StreamId stream) const = 0;

  // That gateway is being asked about the cause of an effect that has waited this long.
  virtual void on_writer_asked(StreamId stream, Duration age) = 0;

  // Whether it has worked for long enough, since any outage, to have heard each writer's request.
  virtual bool has_heard_writers(Now now) const = 0;

  // Whether too few of its peers are up, as far as it can hear, to make a majority.
  virtual bool is_alone(Now now) const = 0;

  // E7. Whether a peer that has all the history is up, or may only have stalled.
  virtual bool has_a_peer_with_history(Now now) const = 0;

  // E6. Fails unless a read that lacks just these spans here may be called expired.
  virtual Result<> check_has_expired(const std::vector<Hold>& missing, Uptime now) const = 0;

  // Its row, if it is verified, active in its current term, and holds everything up to `at`. An
  // answer built now is final as soon as that term is stable at `at` (RowTable::stable).
  virtual std::optional<Row> provisional_row(Instant at) const = 0;

  // Its row, or null unless it is active (D3); and whether it knows that epoch to be in force (D4).
  virtual const Row* row() const = 0;
  virtual bool epoch_in_force() const = 0;

  // V5: someone is waiting for a member that this epoch leaves out. Ignored unless it is of this
  // term, ahead of this view, and has this replica in a majority.
  virtual void move_to(const Epoch& wanted) = 0;

  // Whether it would do so now.
  virtual bool follows_askers() const = 0;

  // Someone waits here for the frontier to reach `at`, so trade rows with the peers as soon as
  // that helps, and keep an idle group's clock stream moving. Call it again on each turn.
  virtual void hurry(Instant at) = 0;

  // A provisional read waits for `at`. Like `hurry`, but the reader will combine the rows.
  virtual void expect(Instant at) = 0;
};

}  // namespace freezeframe
