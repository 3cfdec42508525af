// The state that a replica's parts share.
#pragma once

#include <set>

#include "base/host.h"
#include "group/listing.h"
#include "log/store.h"
#include "stream/row_table.h"
#include "wire/group_messages.h"

namespace freezeframe::protocol {

// Whose data a replica holds.
struct Origin {
  Life life{};
  Nodes marked;  // I2. Peers that have shown that life.
  Term branch;
};

// What a replica keeps on disk of the terms that it has taken part in.
struct Vote {
  Term promised;
  std::optional<Config> accepted;
  // A later config has committed and ended a stream, perhaps short of its cut in `accepted`.
  bool overruled = false;
  Origin origin;
};

// Only `Terms` changes the vote, the configs and `verified`. Only `Delivery` adds rows.
struct ReplicaState {
  NodeId self;
  GroupId group;
  Incarnation incarnation;
  Network& network;
  Store& store;
  RowKey row_key;
  const std::string& site;  // Of its node. It may be empty.
  Uptime started_at;

  Vote vote;
  bool vote_synced = true;
  bool verified = false;
  // S3. Its store has been opened again since it was verified, and had lost nothing.
  bool unbroken = false;
  Life shown_life{};                // In each message. It is the vote's, once that is synced.
  std::optional<Config> offered;    // Names this replica, and waits until its cuts are held (T5).
  std::optional<Config> committed;  // The highest known to be committed.
  std::optional<Config> current;    // The highest committed one whose cuts are held.
  Term retired_in;                  // R2. It outlasts the data that was deleted then.
  bool has_left = false;            // R3. It was dropped from the roster, and still has its data.
  RowTable rows;
  std::set<StreamId> split;   // W2. Their writers have sent the replicas different batches.
  std::uint64_t rewinds = 0;  // How often it has dropped such batches.
  Listing listing;
  bool peers_lack_room = false;             // No majority could store another record.
  std::optional<Instant> revision_awaited;  // Someone here waits for side streams to seal past it.

  // Time for which this process has been running. Its own pauses are left out, so that it never
  // blames another for them.
  Duration running{};

  bool has_many_writers = false;  // Going by its row, in which each gateway has two streams.
  bool surveys = true;            // In this turn the policies look at every stream.

  Duration round_trip{};  // V6. To its furthest peer in another site, or zero.
  bool spans_sites() const { return round_trip > 0ns; }
  Duration allowance() const;  // How much longer it waits for anyone, for that distance.

  // Only an active replica sends rows (D3).
  bool active() const;

  // Active, in a term that is committed and current: the ordinary state.
  bool working() const;

  // The disk has a config, holds that config's cuts and shows no damage. It may still be old.
  bool intact() const;

  // Its disk is not an old one, so its word counts towards a majority (T3).
  bool trusted() const { return verified || unbroken; }

  Term accepted_term() const { return vote.accepted ? vote.accepted->term : Term{}; }

  bool holds_cuts(const Config& config) const;

  // It has as many batches as the stream's cut, but not the same ones.
  bool differs_from_cut(const Stream& stream) const {
    return differ(stream.cut_sum, store.sum_at(stream.id, stream.cut.count));
  }

  // The latest config heard of, accepted or committed. Null on an empty disk.
  const Config* latest() const;
  bool in_roster() const;
  std::uint64_t sensors_limit() const;  // Above every id that the dataset can have given out.
  Term committed_term() const { return committed ? committed->term : Term{}; }

  // What is synced of the stream. With no batch, the seal is the floor.
  Prefix held(const Stream& stream) const;

  void send(Peer to, GroupMessage message) const;
  void send_to_others(const Nodes& nodes, GroupMessage message) const;
};

}  // namespace freezeframe::protocol
