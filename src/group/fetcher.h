// D2: catching up from peers, and serving peers that catch up.
#pragma once

#include "group/intake.h"
#include "group/peer_table.h"
#include "group/timing.h"

namespace freezeframe::protocol {

// One request is under way at a time, which is what keeps a long copy off the live path.
class Fetcher {
 public:
  Fetcher(const ReplicaState& state, const PeerTable& peers, Intake& intake)
      : state_(state), peers_(peers), intake_(intake) {}

  void on_fetch(Peer from, Fetch fetch);  // From a peer, or a backup.
  void on_fetched(NodeId from, const Fetched& fetched, Now now);
  Uptime on_turn(Duration patience, Now now);

 private:
  struct Gap {
    Fetch fetch;
    Instant seal;         // Of the last batch before it.
    bool urgent = false;  // It lies within a cut, so it is not about to arrive by itself.
  };

  struct Request {
    NodeId source{};
    Fetch fetch;
    Uptime until;
  };

  // The config to catch up with, or null.
  const Config* goal() const;
  std::optional<Gap> earliest_gap(const Config& config);
  bool shows(NodeId node, Fetch fetch) const;
  NodeId pick_source(const Config& config, Fetch fetch);
  Duration rest_after(const Fetched& fetched) const;
  void give_up_on(NodeId source, Now now);
  void copy_base(NodeId source);
  bool is_fetching(NodeId peer) const;

  const ReplicaState& state_;
  const PeerTable& peers_;
  Intake& intake_;
  std::optional<Request> request_;
  std::optional<Request> copied_for_;  // The last that was beneath its source's base.
  Nodes failed_sources_;
  Duration timeout_ = timing::fetch_timeout_min;
  Uptime resting_until_ = long_ago;
  Fetch awaited_;
  Uptime awaited_since_ = never;
  bool has_fetched_ = false;  // So it looks for the next gap at once.
  bool on_a_run_ = false;     // The last answer was full, so more is surely missing.
};

}  // namespace freezeframe::protocol
