// Where this replica's row goes, and when.
//
// Sending each row to both peers would triple the messages of the whole system. So a row goes only
// to the writer, as its ack, and reaches the peers inside that writer's next batch. Peers trade
// rows directly when that is too slow: in a new epoch, under suspicion, or for a waiting reader.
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
  void follow(Peer writer, const Open& open, Now now);
  void follow(Peer writer, StreamId stream, bool side, Now now);
  void follow(Peer writer, const Append& append, Now now);
  void forget(Peer writer);
  std::optional<Peer> writer_of(StreamId stream) const;

  void on_poll(Peer from, const Poll& poll);
  void on_row_wanted(NodeId from, Now now);

  // Sends the committed config, unless a later term is under way and will bring another.
  void tell_config(Peer to) const;

  // The least instants that someone here waits for: to be delivered, and to be held at all.
  struct Awaited {
    Instant delivered = end_of_time;
    Instant held = end_of_time;
    Instant held_next = end_of_time;  // It may come before the writer has the ack for `held`.
  };

  // `ask` calls for a trade of rows at once.
  Uptime on_turn(bool ask, Awaited awaited, Now now);

 private:
  struct Followed {
    StreamId stream{};
    std::uint64_t told = 0;
    Instant told_awaited = end_of_time;

    // Returns whether its writer has to be sent the row.
    bool catch_up(const Row& row, Instant awaited, bool new_epoch);
  };

  struct Writer {
    Peer peer{};
    Nonce opening{};  // Its stream's first batch may be long in coming, behind a queue.
    Followed main;
    Followed side;
    Instant told_next = end_of_time;
    Uptime heard_at;
    bool takes_only_own = false;
    Epoch knows;  // It has had a whole row of this epoch as an ack, with the epoch in force.
  };

  Writer* find_or_add(Peer writer, Now now);
  Instant revision_awaited_of(StreamId side) const;
  void tell_writers(const Row* row, bool new_epoch, const Awaited& awaited, Now now);
  RowUpdate update_for(Writer& writer, const Row& row, bool acks, Now now);
  Uptime tell_peers(const Row& row, bool ask, Instant wanted, Now now);
  bool has_relay() const;

  const ReplicaState& state_;
  const Delivery& delivery_;
  Few<Writer, 2> writers_;
  Term config_told_;
  Epoch epoch_told_;
  Uptime relay_at_ = long_ago;  // The next ack from then on has the whole row, for the peers.

  std::uint64_t row_changes_told_ = 0;  // To the peers.
  std::uint64_t deliveries_seen_ = 0;
  Nodes owed_an_answer_;
  Uptime told_peers_at_ = long_ago;
  Uptime asked_at_ = long_ago;
  Uptime direct_until_ = long_ago;  // Until then, each change goes straight to the peers.
  Uptime waiting_since_ = never;    // For a delivery, or for the epoch to come into force.
};

}  // namespace freezeframe::protocol
