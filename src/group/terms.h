// A replica's part in each term: promising (T2), accepting (T5) and committing (T6, T7).
#pragma once

#include "group/canvass.h"
#include "group/group_clock.h"
#include "group/proposer.h"

namespace freezeframe::protocol {

class Terms {
 public:
  // Loads the vote from the store.
  Terms(ReplicaState& state, PeerTable& peers, const Silence& silence, Proposer& proposer,
        const Canvass& canvass, const GroupClock& clock);

  void on_create(const Config& config);
  void on_wedge(const Wedge& wedge, Now now);
  void on_report(NodeId from, Report report, Now now);
  void on_install(const Config& config);
  void on_committed(const Config& config, Now now);

  // Takes the steps that were waiting for a sync, a fetch or a row.
  void advance(Now now);

  // Begins a term if one is due.
  Uptime on_turn(Now now);

  // I4. The group has gone on by a branch that this replica's data is no part of.
  bool abandoned() const { return abandoned_; }

  // Saves a change of the vote's origin. No promise waits for that.
  void save_origin();

 private:
  void save_vote();
  bool can_follow(const Config& config);
  void join_branch_of(const Config& config);
  void report(Now now);
  void drop_void_batches(const Config& config);
  void accept_offered(Now now);
  void notice_commit(const std::optional<Config>& config, Now now);
  void make_current();
  bool holds_all_of(const Config& config) const;

  ReplicaState& state_;
  PeerTable& peers_;
  const Silence& silence_;
  Proposer& proposer_;
  const Canvass& canvass_;
  const GroupClock& clock_;
  Bytes vote_bytes_;
  bool report_owed_ = false;
  bool report_was_early_ = false;  // I6. It is sent again once the canvass is complete.
  bool abandoned_ = false;
};

}  // namespace freezeframe::protocol
