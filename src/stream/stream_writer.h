// The writer's side of the group protocol (G1 to G3): one stream, from its opening to its end.
#pragma once

#include <deque>

#include "base/host.h"
#include "stream/ack_timer.h"
#include "stream/row_table.h"
#include "stream/send_window.h"
#include "wire/group_messages.h"

namespace freezeframe {

// It has no callbacks: the owner looks at `state`, `holds` and `take_acked` after passing it an
// event. A stream is never continued. After `closed`, the owner judges what was not acked again,
// and sends it through a new writer.
class StreamWriter {
 public:
  enum class State {
    opening,  // A standby stays here until it takes over.
    open,
    closed,   // Batches up to the end are acked, and the others never will be.
    refused,  // It never opened; see `trouble`.
  };

  struct Options {
    GroupId group{};
    Nodes roster;  // It may be out of date, if one of them still knows the group.
    Slot slot{};
    Nonce nonce{};  // Fresh for each writer.
    std::string owner;
    Duration grace = 500ms;
    std::vector<SensorId> claims;
    // If the slot has an open stream: replace it at once, or after it has been silent this long.
    std::optional<Duration> after_silence;
    // A side stream has no slot or claims. It stays `opening` until the group `has_side_streams`.
    bool side = false;
    Nonce with_side{};        // Of the owner's side stream, so that one term opens both.
    bool of_a_rival = false;  // As in Open.
    std::size_t window_bytes = SendWindow::usual_bytes;
  };

  StreamWriter(Network& network, Options options);

  void on_message(NodeId from, const GroupMessage& message, Now now);
  Uptime on_turn(Now now);

  // A node of the roster has been heard, perhaps about another group, so the way back works.
  void on_heard(Uptime at) { heard_at_ = std::max(heard_at_, at); }

  bool is_deaf(Uptime now) const { return heard_at_ < spoke_at_ && now >= spoke_at_ + deaf_after; }

  // It has seen rows of a later term than its config's. The stream must be open.
  bool lacks_config() const;

  State state() const { return state_; }

  // The latest committed config heard of, or null. Never null while open or closed.
  const Config* config() const { return config_ ? &*config_ : nullptr; }
  const Nodes& replicas() const { return replicas_; }

  // The latest reason why the stream or a claim was refused, or why a replica refuses batches.
  const std::optional<Error>& trouble() const { return trouble_; }

  // Whether another writer has an open stream in this slot.
  bool taken_over() const;

  // Changes `after_silence` and `hears_from`, from the next request on.
  void take_over_after(Duration silence, Instant hears_from);

  // Changes `run` and `after_silence`, likewise.
  void open_as_run(std::uint64_t run, std::optional<Duration> silence) {
    open_.run = run;
    open_.after_silence = silence;
  }

  // Changes `listens_since` and `listened_for`, likewise.
  void open_as_listening(Instant since, Duration listened_for) {
    open_.listens_since = since;
    open_.listened_for = listened_for;
  }

  // Changes `still_absent`, in an Open and a Finish.
  void set_still_absent(std::vector<SensorId> sensors) { open_.still_absent = std::move(sensors); }

  // L6. Every rejected record from now on is logged at or past this, and an Open says so.
  void set_past_arrivals(Instant instant) { open_.past_arrivals = instant; }

  // Changes `grace`, likewise.
  void open_with_grace(Duration grace) { open_.grace = grace; }

  // Takes back the request to open, which could otherwise open a stream that nobody writes. The
  // writer is of no more use.
  void withdraw() { broadcast(Finish{.withdrawn = open_.nonce}); }

  // ---- While open ----

  StreamId stream() const { return stream_; }

  // The last batch sent. At first its seal is the floor. Every new stamp must be above that seal.
  Prefix sent() const { return sent_; }

  // The least instant past that seal for which someone waits at a replica, or `end_of_time`.
  Instant awaited() const;

  // Whether most replicas say that they are short of time. One that is can be passed.
  bool are_replicas_busy() const { return std::ranges::count_if(followers_, &Follower::busy) >= 2; }

  // Whether a replica waits for a seal, though that may be on its way to it.
  bool is_awaited() const {
    return std::ranges::any_of(followers_,
                               [](auto& each) { return each.awaited[0] < end_of_time; });
  }

  // Makes the next batch, sends it to the whole roster as soon as the window allows, and keeps it
  // until it is acked. Its last record came `age` ago. The owner bounds `unacked_bytes`, and keeps
  // the body within `batch_size_max`.
  void send(Instant seal, Body body, Now now, Duration age);
  void send(Instant seal, const BatchContent& content, Now now) {
    send(seal, encode_body(content), now, 0ns);
  }

  // The same for a side stream, whose content is rejected records. The batch's seal is their
  // logging stamp. The writer also sends empty batches by itself, when a revision is awaited.
  void log(const BatchContent& content, Now now);
  void set_logging_time(Instant time) { logging_time_ = time; }  // In place of the wall clock.

  // The oldest batch that is acked and not yet taken.
  std::optional<Batch> take_acked();

  // The owner may keep the body of a batch that is not yet taken. That batch is then not sent, or
  // sent again, until the owner gives the body back.
  void drop_body(std::uint64_t number);
  void give_back_body(std::uint64_t number, SharedBytes body);
  std::uint64_t acked() const { return acked_; }
  const SendWindow& window() const { return window_; }

  // Sent and not yet taken, oldest first.
  const std::deque<Batch>& unacked() const { return unacked_; }
  std::size_t unacked_bytes() const { return unacked_bytes_; }

  // Asks for more sensors. Each comes to be held, or `rival` names the stream that has it, and
  // it is asked for no more. Before writing one, read its last key from a replica whose current
  // term is at least `config()->term` (G1).
  void claim(std::span<const SensorId> sensors);
  bool holds(SensorId sensor) const;
  std::span<const SensorId> asked_for() const { return wanted_; }

  // How many batches of any open stream are delivered, as far as this writer has heard.
  std::uint64_t delivered(StreamId stream) const { return rows_.delivered(stream); }

  // The group's frontier, likewise. It needs a config.
  Instant stable() const;

  // For the batches from now on: the owner will send the next one unasked.
  void set_sealed_ahead(bool ahead) { sealed_ahead_ = ahead; }

  // Likewise, as in `Append::rest`.
  void set_rest(Duration rest) { rest_ = rest; }
  void set_holder(SealHolder holder) { holder_ = holder; }

  // Call it in each turn in which no batch is cut so that the other of a pair takes over.
  void make_way(Now now);

  // Until its next turn has ended, messages may have lain unread, so no ack is timed.
  void stop_listening() { listens_ = false; }
  bool listens() const { return listens_; }

  // Closes the stream once every batch is acked. Send nothing more.
  void finish() { finishing_ = true; }

 private:
  // What this writer knows of one replica.
  struct Follower {
    NodeId node{};
    std::uint64_t held = 0;
    Uptime poll_at = never;          // Put off whenever `held` rises.
    std::deque<Lacking::Gap> gaps;   // It has reported these, and they are yet to be sent again.
    std::uint64_t polls_before = 0;  // The last batch that was sent again. Their answers are old.
    Uptime offered_at = long_ago;    // When a batch that was refused last went to it again.
    Duration refusal_lasts{};
    std::optional<Row> row_to_relay;
    std::array<Instant, 2> awaited{end_of_time, end_of_time};
    bool busy = false;
    Duration slowest_ack{};  // Since the last batch.
  };

  void on_row(NodeId from, const RowUpdate& update, Now now);
  void keep_row(const RowUpdate& update);
  std::uint64_t held_by_members() const;
  bool is_as_sent(std::uint64_t count, RunningSum sum) const;
  bool is_as_sent(const Row& row) const;
  void on_committed(NodeId from, const Config& config, Now now);
  void follow(const Nodes& replicas);
  void judge_opening();
  void judge_stream(Now now);
  void send_poll(Follower& follower, Now now);
  bool may_finish() const { return state_ == State::open && finishing_ && acked_ == sent_.count; }
  bool has_request() const;
  GroupMessage request() const;
  Duration request_period() const;
  bool idles() const;
  Poll poll() const;
  Duration poll_after() const;
  Uptime next_poll(Now now) const;
  Append wrap(Batch batch, Now now) const;
  void on_gap(NodeId from, const Lacking& lacking, Now now);
  void fill_gaps(Follower& follower, Now now);
  Uptime release(Now now);
  void transmit(const Batch& batch, Now now);
  void raise_acked(std::uint64_t count, Now now);
  Batch& batch(std::uint64_t number) { return unacked_.at(number - unacked_.front().number); }
  bool lacks_body(std::uint64_t number) const { return dropped_[number - unacked_.front().number]; }
  Open opening() const;
  void broadcast(GroupMessage message);

  Network& network_;
  GroupId group_;
  Open open_;
  State state_ = State::opening;
  std::optional<Config> config_;
  Term branch_;  // I4. Of the last config by which its stream was judged.
  std::optional<Error> trouble_;
  Nodes replicas_;
  std::vector<Follower> followers_;
  RowTable rows_;
  std::unique_ptr<RowTable> own_counts_;  // In a group of many streams: see `only_entry_of`.
  AckTimer ack_timer_;
  bool listens_ = true;
  SendWindow window_;

  StreamId stream_{};
  Prefix sent_;
  Instant greatest_sent_ = beginning_of_time;
  Instant seal_wanted_ = beginning_of_time;  // Of a side stream, by the replicas.
  std::uint64_t acked_ = 0;
  std::uint64_t polls_ = 0;
  std::deque<Batch> unacked_;
  std::deque<bool> dropped_;  // For each of those, whether its body is.
  std::size_t unacked_bytes_ = 0;
  std::deque<RunningSum> sums_{first_sum};  // Up to each of the last batches that were sent.
  Uptime heard_at_ = long_ago;
  Uptime spoke_at_ = long_ago;  // The first batch since it last heard.
  Uptime sent_at_ = long_ago;
  Uptime waits_since_ = long_ago;  // The replicas' silence began about then, if they hear no more.
  Duration first_polls_every_ = 500us;  // Doubles, until a replica has answered.
  bool polled_instead_ = false;         // Of asking to open.
  std::optional<Instant> logging_time_;
  Uptime ask_at_ = long_ago;
  Uptime made_way_at_ = long_ago;
  std::vector<SensorId> wanted_;  // Sorted, and not yet held.
  Nodes witnesses_;               // Have shown `config_` since the last claim.
  std::uint64_t ack_wanted_ = 0;  // Of this batch. Those after it can wait.
  Uptime ack_wanted_at_ = long_ago;
  std::uint64_t last_unhurried_ = 0;
  Duration rest_{};
  SealHolder holder_;
  bool sealed_ahead_ = false;
  bool finishing_ = false;
  bool finish_asked_ = false;
};

}  // namespace freezeframe
