// T1 and T8: when to start a term, and the gathering of its reports.
#pragma once

#include <random>
#include <set>

#include "group/next_config.h"
#include "group/peer_table.h"
#include "group/silence.h"
#include "group/timing.h"

namespace freezeframe::protocol {

class Proposer {
 public:
  Proposer(const ReplicaState& state, PeerTable& peers, const Silence& silence, std::uint64_t seed);

  // The group's, as in Pace. A term takes longer where acks do.
  void set_patience(Duration patience) { patience_ = patience; }

  template <class Request>
  void on_request(Request&& request, Now now) {
    requests_.add(std::forward<Request>(request), now);
    review_soon();
  }

  // Something happened that may call for a term.
  void review_soon() { review_at_ = long_ago; }

  // This replica has promised a term, its own or another's; or has learnt that one committed.
  void on_promised(Now now);
  void on_committed(Now now);

  void on_nack(const Nack& nack);

  // Gives the config to install, once for each term.
  std::optional<Config> on_report(NodeId from, Report report, Now now);

  // Gives a term to begin. This replica must promise it before sending it to the others.
  std::optional<Wedge> on_turn(Now now);
  Uptime next_turn() const { return std::min(review_at_, propose_at_); }

  // When a silence may next call for a review. Each batch puts that off, so call it on each turn.
  Uptime watch_silences(Now now);

  bool has_quorum(Now now) const;

  bool finds_disks_old() const { return finds_disks_old_; }  // S7

  // Whether its proposals have waited on that stream's split. After a restart no row shows one.
  bool waits_on_split(StreamId stream) const { return undecided_.contains(stream); }

 private:
  // A stream that is given up on sooner than its grace, since a standby waits for it.
  struct Watched {
    StreamId stream{};
    Duration asked_about_after{};
    Uptime review_at = never;
  };

  Uptime first_silence_due() const;
  void review(Now now);
  std::optional<Nodes> roster_with_stand_ins(Now now) const;  // Empty if it takes none.
  void greet_stand_ins(Now now);
  bool is_quorum_now(const Voters& present, Now now) const;
  bool may_try(Now now) const;
  bool has_verified_majority(Now now) const;
  bool needs_force(Now now) const;
  bool needs_a_term(Now now) const;
  void note_overruled_silences(const Config& config, Now now);
  bool is_in_the_way(const Stream& stream) const;
  Duration vouchable_silence(StreamId stream, Now now) const;
  Circumstances circumstances(Now now) const;
  Duration timeout() const;
  Duration stagger(Now now);

  const ReplicaState& state_;
  std::set<StreamId> undecided_;
  PeerTable& peers_;
  const Silence& silence_;
  std::mt19937_64 random_;
  Requests requests_;

  std::optional<Wedge> proposal_;
  std::map<StreamId, Uptime> overruled_until_;  // A reporter had heard these more lately.
  Nodes upgraded_;                              // Of those that it names.
  bool forcing_ = false;                        // Its counter has leapt, so it may trust disks.
  Reports reports_;
  bool finds_disks_old_ = false;
  std::map<NodeId, unsigned> unanswered_;  // Its proposals since each last reported.
  std::uint64_t counter_seen_ = 0;
  unsigned promises_since_commit_ = 0;
  Uptime promised_at_ = long_ago;
  Duration usual_timeout_ = timing::term_timeout_min;
  Duration patience_{};
  Uptime barred_until_ = long_ago;  // A report has shown a config in which it may not propose.
  Uptime greet_stand_ins_at_ = long_ago;
  Uptime review_at_ = long_ago;
  Uptime propose_at_ = never;
  Few<Watched, 2> watched_;
};

}  // namespace freezeframe::protocol
