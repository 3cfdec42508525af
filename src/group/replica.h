// One replica of one group: the whole protocol, as a deterministic state machine.
//
//   Intake     stores batches in order                  Terms      promises, accepts and commits
//   Fetcher    gets the ones that were missed           Proposer   starts a term when one is needed
//   Delivery   keeps the row, the view and the frontier PeerTable      knows which peers are up
//   Publisher  sends the row to writers and peers       Silence    times each writer's grace
//   Lives      keeps out what belongs to another life   SpanExchange   saves last copies of spans
//   Canvass    asks the other nodes before an empty disk counts
#pragma once

#include "group/disk_vouching.h"
#include "group/fetcher.h"
#include "group/lives.h"
#include "group/publisher.h"
#include "group/span_exchange.h"
#include "group/standing.h"
#include "group/terms.h"

namespace freezeframe::protocol {

// A turn has two halves: `advance` draws the conclusions from the messages and syncs so far, and
// `on_turn` acts on them. Between the two, services answer reads and say what they still wait for.
//
// Nearly every turn is **calm**: it follows only batches, rows and reads, and no policy is due.
// Such a turn moves the row and the frontier, and leaves the rest alone, since each part that it
// touched would have to be fetched from memory.
class Replica final : public Standing {
 public:
  // `seed` must differ at each start: the incarnation comes from it. `site` and `cluster`, which
  // has every node, must outlive it.
  Replica(NodeId self, GroupId group, Network& network, Store& store, std::uint64_t seed,
          RowKey row_key, const std::string& site, const KnownNodes& cluster, Now now);

  // Whether a message of any family may reach this replica, its store or its services.
  bool admits(Peer from, const Message& message, Now now);
  void on_message(Peer from, GroupMessage&& message, Now now);
  // By any service of the group.
  void on_client_heard(Peer client, Now now) { peers_.on_client_heard(client, now); }
  void on_read(Peer from, const Read& read);
  void on_disconnect(Peer peer);
  void advance(Now now);
  Uptime on_turn(Now now);

  // The store can take no more writes. From here on the replica sends no row and casts no vote,
  // but still answers for all that is beneath its frontier.
  void stop(const Error& why) { stopped_ = why; }

  // S3. Empty unless it is trusted. A later replica on the same disk carries on from them.
  std::optional<Pledges> pledges() const;
  void carry_on_from(const Pledges& pledges);

  // S4. Its process is about to end. It stops, and leaves its pledges with one peer.
  // `before_sending` is called if it has found one, with the note that must replace the last.
  void take_leave(Now now, const std::function<void(const CrashNote&)>& before_sending);

  // S5. Empty unless it is trusted and running. It must be kept before each `advance` that follows
  // a sync, since rows and reports show only what an `advance` has seen.
  std::optional<CrashNote> crash_note() const;
  // Gives the note that is to stand until it has its own, or null if that one is not for it.
  const CrashNote* recall(CrashNote note);
  // I6. The note that must replace that one before it heeds a request to trust disks, if any must.
  const CrashNote* note_before_force();

  // A batch shows that its writer's link is overloaded. So that writer is not to blame if nothing
  // comes of its other streams, in any group.
  struct Congestion {
    Peer writer{};
    const Stream* stream = nullptr;  // Of the batch, if it is known.
    bool old = false;
    bool deaf = false;
  };
  std::optional<Congestion> congestion(Peer from, const Append& append, Now now) const;
  void on_congestion(const Congestion& congestion, Now now);

  // For a replica that gets no turns while it rests. The answer, if wanted, wakes the peer too.
  void greet_peers(bool answer_wanted) const { peers_.greet_all(answer_wanted); }

  // As if a peer had sent a Committed.
  void learn(const Config& committed, Now now);

  // It has been replaced, and its data may go. `committed` says by whom.
  bool retired() const { return state_.has_left && spans_.has_handed_over(); }
  // Its data is of another life, or of an abandoned branch. It must be set aside.
  bool outlived() const { return terms_.abandoned() || lives_.disowned(); }
  void recall_retirement(Term term) { state_.retired_in = term; }
  const ReplicaState& state() const { return state_; }
  ReplicaStatus status(Now now) const;

  const GroupClock& clock() const { return clock_; }
  void recall_ceiling(Duration ceiling) { clock_.recall(ceiling); }

  bool verified() const override { return state_.verified; }
  const Config* current() const override { return state_.current ? &*state_.current : nullptr; }
  Instant frontier() const override { return delivery_.frontier(); }
  Instant late_frontier() const override { return delivery_.late_frontier(); }
  Instant sides_sealed() const override { return delivery_.sides_sealed(); }
  void await_revision(Instant revision) override;
  std::uint64_t delivered(StreamId stream) const override { return delivery_.delivered(stream); }
  Duration delay_of(StreamId stream) const override { return silence_.delay_of(stream); }
  Instant delivered_seal(StreamId stream) const override {
    return state_.store.delivered_seal(stream);
  }
  std::optional<Peer> writer_of(StreamId stream) const override {
    return publisher_.writer_of(stream);
  }
  std::optional<Row> provisional_row(Instant at) const override;
  const Row* row() const override { return stopped_ ? nullptr : delivery_.row(); }
  bool epoch_in_force() const override {
    return row() != nullptr && state_.rows.in_force(row()->epoch);
  }
  void on_writer_asked(StreamId stream, Duration age) override {
    silence_.on_question(stream, age);
  }
  bool has_heard_writers(Now now) const override;
  bool is_alone(Now now) const override { return peers_.is_alone(now); }
  bool has_a_peer_with_history(Now now) const override { return peers_.any_has_history(now); }
  Result<> check_has_expired(const std::vector<Hold>& missing, Uptime now) const override {
    return protocol::check_has_expired(state_, peers_, missing, {.steady = now});
  }
  void move_to(const Epoch& wanted) override;
  bool follows_askers() const override { return !stopped_ && delivery_.follows_askers(); }
  void hurry(Instant at) override;
  void expect(Instant at) override;

 private:
  void on_client_message(Peer from, GroupMessage& message, Now now);
  void on_peer_message(NodeId from, GroupMessage& message, Now now);
  void on_message_while_stopped(Peer from, const GroupMessage& message);
  void greet_successors(const Nodes& roster) const;
  void drop_unlisted(std::vector<SensorId>& claims);
  void on_append(Peer from, Append& append, Now now);
  void on_writer_leaving(Peer writer);
  bool refuse_if_ahead(Peer from, const Batch& batch, Now now) const;
  bool has_kept(const Pledges& pledges) const;
  bool advance_calmly(Now now);
  void count_silences(Now now);
  Uptime run_policies(Instant awaited, Now now);
  void note_least_grace();
  void plan_survey(Now now);
  void press_for_room(Now now);
  bool is_back_from_outage(Now now) const;
  bool is_old(const Append& append, Now now) const;
  ReplicaStatus::Role role() const;
  void describe_wait(ReplicaStatus& status, Now now) const;

  ReplicaState state_;
  Silence silence_{state_};
  GroupClock clock_{state_};
  PeerTable peers_{state_, silence_, clock_};
  Proposer proposer_;
  Canvass canvass_;
  Terms terms_{state_, peers_, silence_, proposer_, canvass_, clock_};
  Lives lives_{state_, terms_};
  DiskVouching vouching_{state_};
  Resumption resumption_{state_.store.blank()};
  Intake intake_{state_, resumption_};
  Fetcher fetcher_{state_, peers_, intake_};
  SpanExchange spans_{state_, peers_};
  Delivery delivery_{state_};
  Publisher publisher_{state_, delivery_};

  std::optional<Error> stopped_;
  Pace::Advice advice_;
  Publisher::Awaited awaited_;
  Instant revision_awaited_ = end_of_time;
  std::optional<Settings> urged_;  // By an Amend, which no term may have room to bring.
  Uptime urged_until_ = long_ago;
  Uptime out_since_ = long_ago;  // Or never, while it works.
  Uptime outage_ended_at_ = long_ago;
  Term graces_of_;
  Duration least_grace_ = Duration::max();  // Of the writers that hold the frontier.
  Uptime survey_at_ = long_ago;
  Uptime calm_until_ = long_ago;    // Unless something else happens.
  Uptime policies_due_ = long_ago;  // As of their last run.
  bool turn_is_calm_ = false;
  Uptime last_turn_;
  Uptime next_turn_;
};

}  // namespace freezeframe::protocol
