// Where this replica's row goes, and when.
//
// Sending each row to both peers would triple the messages of the whole system. So a row goes only
// to the writer, as its ack, and reaches the peers inside that writer's next batch. Peers trade
// rows directly when that is too slow: in a new epoch, under suspicion, or for a waiting reader.
// A replica whose readers would have it ask after most batches asks once for many seals.
//
// A row and a config grow with the writers, so sending each to each would cost the square of their
// number. With many, a writer is told only its own count, and the peers trade rows directly.
#pragma once

#include "base/few.h"
#include "group/delivery.h"

namespace freezeframe::protocol {

class Publisher {
 public:
  Publisher(const ReplicaState& state, const Delivery& delivery)
      : state_(state), delivery_(delivery) {}

  // A writer gets rows, and each new config, until it falls silent or disconnects.
  void follow(Peer writer, Now now) { find_or_add(writer, now); }
  void follow(Peer writer, StreamId stream, bool side, Now now);
  void follow(Peer writer, const Append& append, Now now);
  void forget(Peer writer);
  std::array<StreamId, 2> streams_of(Peer writer) const;
  std::optional<Peer> writer_of(StreamId stream) const;

  void on_open(Peer writer, const Open& open, Now now);
  void on_poll(Peer from, const Poll& poll, Now now);
  void tell_row(Peer writer, StreamId stream, Now now);
  void on_row_wanted(NodeId from, const RowUpdate& question, Now now);
  void on_seals_wanted(NodeId from, Now now);

  // Sends the committed config, unless a later term is under way and will bring another.
  void tell_config(Peer to, Now now);

  // The least instants that someone here waits for: to be delivered, and to be held at all.
  struct Awaited {
    Instant delivered = end_of_time;
    Instant held = end_of_time;
    Instant held_next = end_of_time;  // It may come before the writer has the ack for `held`.
  };

  // `ask` calls for a trade of rows at once.
  Uptime on_turn(bool ask, Awaited awaited, Now now);

  // Whether rows reach the peers with no message of their own. The replica must have a config.
  bool has_relay() const;

 private:
  struct Followed {
    StreamId stream{};
    std::uint64_t told = 0;
    Instant told_awaited = end_of_time;
    // Of these batches. Those before the first can wait.
    std::uint64_t first_ack_wanted = 0;
    std::uint64_t last_ack_wanted = 0;

    bool is_owed_an_ack(const Row& row) const {
      return told < last_ack_wanted && row.held(stream) >= first_ack_wanted;
    }

    // Returns whether its writer has to be sent the row.
    bool catch_up(const Row& row, Instant awaited, bool new_epoch);
  };

  enum class Need : std::uint8_t { none, some_time, soon };

  struct Writer {
    Peer peer{};
    Nonce opening{};  // Its stream's first batch may be long in coming, behind a queue.
    Followed main;
    Followed side;
    Instant told_next = end_of_time;
    Uptime heard_at;
    Need needs_config = Need::none;
    Term config_sent;
    Uptime config_sent_at = long_ago;
    bool has_sent_a_batch = false;  // In its main stream.
    bool sealed_ahead = false;
    bool has_its_acks = false;   // As of its last batch, whose own can wait.
    Uptime asked_at = long_ago;  // For a stream or a sensor.
    bool lacks_epoch = false;    // It has had no row of the present one that it could count.
  };

  // A peer that has asked for rows. It is sent them until it has one that is as far as its own.
  struct Asker {
    Row own;
    Instant awaited = end_of_time;  // If it asks for a reader, only rows that seal this are of use.
    Uptime until = long_ago;
    Uptime seals_until = long_ago;  // It is also sent each row that seals more.
    std::uint64_t changes_told = 0;
    Instant seal_told = beginning_of_time;

    bool is_owed(const Row& row, std::uint64_t changes, Now now) const;
    void on_told(const Row& row, std::uint64_t changes);
  };

  Writer* find(Peer writer);
  Writer* find_or_add(Peer writer, Now now);
  Asker& asker_at(NodeId node);
  bool is_told_only_own(const Writer* writer, StreamId stream, Now now) const;
  RowUpdate update_of(const Row& row, StreamId stream, bool only_own) const;
  bool is_concerned(const Writer& writer, Now now) const;
  void owe_config(Peer to, Need need, Now now);
  Uptime send_configs(Now now);
  void forget_silent_writers(Now now);
  void tell_new_config(Now now);
  Instant revision_awaited_of(StreamId side) const;
  bool tell_writers(const Row& row, const Awaited& awaited, Now now);
  bool tell_writer(Writer& writer, const Row& row, const Awaited& awaited, Now now);
  bool are_readers_waiting_often(const Row& row, Instant wanted, Now now);
  Uptime tell_peers(const Row& row, bool ask, Instant wanted, Now now);

  const ReplicaState& state_;
  const Delivery& delivery_;
  Few<Writer, 2> writers_;  // By peer.
  std::size_t next_writer_ = 0;
  bool told_all_ = true;
  Uptime told_writers_at_ = long_ago;
  Uptime forget_at_ = long_ago;
  Uptime configs_due_at_ = never;
  Uptime leisurely_config_at_ = long_ago;
  Term config_told_;
  Nodes replicas_told_;
  std::uint64_t settings_told_ = 0;
  Epoch epoch_told_;
  bool in_force_ = false;       // That epoch is, and the peers have been sent a row since.
  Uptime relay_at_ = long_ago;  // The next ack from then on has the whole row, for the peers.

  Duration relay_rest_{};               // As in the last batch.
  std::uint64_t row_changes_told_ = 0;  // To the peers.
  std::uint64_t deliveries_seen_ = 0;
  FewByKey<NodeId, Asker, 2> askers_;
  Instant seal_told_ = beginning_of_time;
  Uptime told_peers_at_ = long_ago;
  Uptime asked_at_ = long_ago;
  Instant seal_asked_with_ = beginning_of_time;
  int reader_waits_ = 0;  // Rises with each wait for the peers' rows, and falls with each seal.
  Instant seal_counted_ = beginning_of_time;
  Uptime seals_asked_at_ = long_ago;
  Instant held_for_reader_ = end_of_time;  // It lacks only the peers' rows, since the time below.
  Uptime held_for_reader_at_ = long_ago;
  Uptime waiting_since_ = never;  // For a delivery, or for the epoch to come into force.
};

}  // namespace freezeframe::protocol
