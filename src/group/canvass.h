// I6. An empty, damaged or old disk may have taken part in a forced recovery, and forgotten it. So
// it is no witness that its roster still stands until it has asked the cluster's other nodes, or
// the directory has said where the group is (I9).
#pragma once

#include "group/peer_table.h"
#include "wire/message.h"

namespace freezeframe::protocol {

struct KnownNodes {
  Nodes all;
  std::optional<UnusedNodes> unused;  // As the directory last told this node.
};

class Canvass {
 public:
  // `cluster` must outlive this.
  Canvass(const ReplicaState& state, const PeerTable& peers, const KnownNodes& cluster)
      : state_(state), peers_(peers), cluster_(cluster), round_{raw(state.incarnation)} {}

  // Its group is new, or its note (S5) shows that it has forgotten no change of the roster.
  void on_disk_is_current() { is_disk_current_ = true; }

  // S7. It keeps them for its reports, while it is a trusted disk that nobody has verified.
  void on_sighting(const Sighting& sighting);

  void overhear(NodeId from, const Message& message, Now now);
  Uptime on_turn(Now now);

  // A report that it sent now would have to be followed by another.
  bool is_open() const;
  void tell(Report& report) const;
  void describe(ReplicaStatus& status, Now now) const;

 private:
  using Answers = std::map<NodeId, CanvassAnswer>;

  void on_answer(NodeId from, const ReplicaStatus& status);
  void on_directorys_word(NodeId from, const CanvassAnswer& answer);
  bool may_have_forgotten() const;
  bool has_questions() const;
  bool is_complete() const;
  bool is_needed(Now now) const;
  Nodes excused_by(const Answers& answers) const;
  Nodes silent_in(const Answers& answers) const;
  Nodes unconfirmed() const;
  Term latest_branch() const;
  Term least_term_of_peers(Now now) const;

  const ReplicaState& state_;
  const PeerTable& peers_;
  const KnownNodes& cluster_;

  bool is_disk_current_ = false;
  Life life_{};  // Of the peers that wait.
  Uptime needed_until_ = long_ago;
  Uptime ask_at_ = long_ago;
  Nonce round_;
  Answers this_round_;
  Answers last_round_;
  std::map<NodeId, Term> branches_;
  std::map<NodeId, CanvassAnswer> of_the_directory_;  // Each replica's last.
  Nodes listed_on_;
  std::map<StreamId, Sighting> sightings_;  // The directory's is of no stream.
};

}  // namespace freezeframe::protocol
