// Which peers are up, under what incarnation, and what their clocks say.
#pragma once

#include <array>
#include <map>

#include "base/few.h"
#include "group/disk_vouching.h"
#include "group/distance.h"
#include "group/group_clock.h"
#include "group/limp_watch.h"
#include "group/quorum.h"
#include "group/silence.h"

namespace freezeframe::protocol {

class PeerTable {
 public:
  PeerTable(const ReplicaState& state, const Silence& silence, const GroupClock& clock)
      : state_(state), silence_(silence), clock_(clock) {}

  // U1, U2. Whether to ignore the message, because its sender's release is too old. Such a peer
  // would drop what it does not know from any config, so it gets no name, config or promise.
  bool keeps_out(NodeId from, const GroupMessage& message);

  void on_hello(NodeId from, const Hello& hello, Now now);
  void answer(NodeId from, const Hello& hello) const;
  void on_clock(NodeId from, Instant clock, Now now);
  void on_any_message(NodeId from, Now now);
  void on_disconnect(NodeId node);
  void on_client_heard(Peer client, Now now);

  // What comes out of a queue does not show that clients can reach this replica now.
  void on_client_lagging(Peer client, Now now);

  // `answers_wanted_in` is how soon it must hear from every peer.
  Uptime on_turn(Duration answers_wanted_in, Now now);

  void greet(NodeId node, bool answer_wanted = false) const;
  void greet_all(bool answer_wanted) const;
  void ask_all() const { greet_all(true); }  // For a Hello.
  void greet_all_now() { greeted_at_ = long_ago; }

  // The replicas of the latest config, and any that a report has brought up.
  Nodes replicas() const;
  void hear_of(const Nodes& nodes) { rumoured_ = nodes; }

  // This replica, and the peers that are up.
  Voters present(Now now) const;
  bool hears_majority(Now now) const;

  // It hears no majority, or will not once its lost connections have timed out.
  bool is_alone(Now now) const;

  // How long ago it last heard a client, or else every peer.
  Duration out_of_touch_for(Now now) const;

  // T1: the latest incarnation known of each replica.
  Names names() const;
  Nodes upgraded() const;  // Of those incarnations.
  void describe(ReplicaStatus& status) const;

  // Whether a replica that is up cannot take part in the config, which does not name its
  // incarnation or lies beneath its promise (T8).
  bool has_stranger(const Config& config, Now now) const;

  // Whether a peer that may not propose has promised a term past this one, while none is verified.
  bool is_left_to_others(Term term, Now now) const;

  // S4. A peer that is in every roster or is one of these, so that no term can verify this node
  // again without it.
  std::optional<Name> keeper_of_farewell(const Names& witnesses, Now now) const;

  bool any_has_history(Now now) const;  // As in a Standing.

  // S5. Its witnesses are shown it in each Hello, until this replica is trusted.
  void show(CrashNote note) { crash_note_ = std::move(note); }
  const CrashNote& shown() const { return crash_note_; }

  // I4. Not if its history may be of a branch that was abandoned.
  bool may_copy_from(NodeId node) const;

  // D9. Whether a peer really sent this row, which a writer has passed on.
  bool is_genuine(const Row& row) const;

  Duration round_trip(Now now);  // As in a Distance. Call it on each turn.

  Uptime heard_at(NodeId node) const;
  Uptime last_heard_a_peer() const;

  // What the furthest ahead of the peers' clocks says now.
  Instant latest_clock(Now now) const;

  // How far all their clocks are past this one, or zero.
  Duration lead_over(Instant clock, Now now) const;

  // E2. Whether a quorum knows of no settings later than these.
  bool confirm_settings(std::uint64_t version, Now now) const;

  bool is_full(NodeId node) const;  // This replica, or a peer by its last word.

  bool is_up(NodeId node, Now now) const;
  const Hello* last_hello(NodeId node) const;  // Null if it has not been heard.
  Hello own_hello() const;

  // Whether some are full, and too few of the others are up to make a majority with this replica.
  bool lack_room(Now now) const;

 private:
  struct Entry {
    Hello hello;
    Term hello_in;  // Of the latest config then.
    std::pair<Incarnation, Incarnation>
        contest;  // The one that it would name, and the last to greet.
    Uptime greets_since;
    std::array<Incarnation, 8> former{};
    std::size_t changes = 0;
    Uptime hello_at = long_ago;
    Uptime heard_at = long_ago;
    bool cut_off = false;  // A connection with it has been lost since its last Hello.
    std::optional<Duration> clock_ahead_of_uptime;

    std::optional<Instant> clock(Now now) const;  // Empty unless it is up.
  };

  bool may_be_a_stray(NodeId from, Entry& peer, Incarnation incarnation, Now now) const;
  Nodes left_out(Now now) const;
  void watch_for_limps(Now now);
  Incarnation name_for(NodeId node, const Entry& peer) const;

  const ReplicaState& state_;
  const Silence& silence_;
  const GroupClock& clock_;
  FewByKey<NodeId, Entry, 2> entries_;
  FewByKey<NodeId, Incarnation, 2> admitted_;  // The last to greet as release 0.8.0 or later.
  Distance distance_{state_};
  LimpWatch limps_;
  Nodes unheard_;
  Nodes rumoured_;
  CrashNote crash_note_;
  Uptime greeted_at_ = long_ago;
  std::map<Peer, Uptime> lags_until_;
  Uptime client_heard_at_ = long_ago;
  bool answers_wanted_ = false;
};

}  // namespace freezeframe::protocol
