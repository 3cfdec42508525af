// Finds out what has become of the causes of waiting records, by evidence. Only a wait that
// nothing explains is ended by time. docs/write-rules.md has the rules.
//
// The cause's replicas report it as they sync it, and two reports settle it. Its writer is asked
// too, through a replica. That sends the cause's batch at once; or tells of an older or a rejected
// one; or says that it holds it, or has read its sources past when it was due. The replicas look in
// their logs for a cause that the writer no longer has, and while the writer does not answer.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>
#include <unordered_map>
#include <utility>

#include "gateway/live/cause_post.h"

namespace freezeframe::gateway {

struct GroupState;

class Causes {
 public:
  struct Outcome {
    enum class State { waiting, delivered, failed };
    State state = State::waiting;
    Stamp least{beginning_of_time};  // That an effect may have.
    std::uint64_t content = 0;       // Of the record that has the key.

    static Outcome of(Verdict verdict, Stamp stamp, std::uint64_t content = 0);
    Outcome for_token(const Token& token) const;
  };

  struct Effect {
    Key key;
    Uptime arrived;  // No later than this.
    bool holds_seal = false;
    bool first_in_line = false;
    Duration lateness{};  // As its group has it, which the catalogue may not show yet.
  };

  // An asker repeats a question within this, unless it has very many or the writer is known to have
  // it. A writer keeps one for longer.
  static constexpr Duration ask_every_max = 64ms;
  static constexpr Duration question_lasts = 1s;

  // A writer that has no ack for this long, or gives no answer, may have lost its stream.
  static constexpr Duration doubt_after = 20ms;

  explicit Causes(Context& context);

  // The first call about a record starts the inquiry.
  Outcome outcome_of(const Token& token, const Effect& effect);

  // The same for all the causes of an effect in that group.
  Outcome outcome_of(std::span<const Token> causes, GroupState& group, Effect effect);

  // These keep a group's oldest effect waiting, whose base time is given. So they must not wait for
  // room at their writers.
  void insist(std::span<const Token> causes, Instant oldest);

  // A seal waits for these, though perhaps behind an effect that holds none itself.
  void on_seal_held(std::span<const Token> causes);

  // What a record that waits for these has last been told that it waits behind, nearest first.
  std::span<const Key> chain_of(std::span<const Token> causes) const;

  // Whether a cause has no writer. It is then ruled out only as fast as batches are delivered.
  bool counts_an_absence() const { return context_.now.steady < absence_seen_at_ + ask_every_max; }

  // Another gateway has asked about a record of this one's, in any group.
  void on_question() { questioned_at_ = context_.now.steady; }
  Uptime questioned_at() const { return questioned_at_; }
  void on_question_of_content() { content_questioned_at_ = context_.now.steady; }
  Uptime content_questioned_at() const { return content_questioned_at_; }

  // Whether any outcome may have changed since the last call.
  bool take_news() { return std::exchange(news_, false); }

  void on_news(NodeId from, GroupId group, const CauseNews& news);
  void on_news(NodeId from, GroupId group, const WriterNews& news);
  void hear_node(NodeId node, Instant its_clock);
  void on_outage_ended() { post_.on_outage_ended(); }
  Uptime on_turn();

  // An outcome is kept for every record that was offered before it, or soon after.
  bool has_outcomes() const { return !settled_.empty(); }
  void forget_before(Uptime oldest_waiting);

 private:
  struct KeyHash {
    std::size_t operator()(const Key& key) const {
      return boost::hash_value(std::tuple(raw(key.sensor), key.session, key.seq));
    }
  };

  struct Witness {
    CauseNews::Missing said;
    Uptime at;
  };

  // For how long the sensor's writer has been seen to get acks, while the log lacked the cause and
  // that writer gave no reason to wait.
  struct Unexplained {
    Duration span{};
    Uptime counted_to = long_ago;
    boost::container::flat_map<NodeId, std::uint64_t> progress;  // As each replica last had it.
  };

  // What is known of one group that the cause may be in.
  struct Evidence {
    bool in_log = false;    // It is sought there.
    bool answered = false;  // By a writer that gets its acks, since it was last asked.
    bool disowned = false;  // It was last said that no writer holds it.
    Uptime heard_at;
    Uptime answer_due = long_ago;
    // The writer does not hold it. If it ever did, it is within so many batches of this stream.
    std::optional<std::pair<StreamId, std::uint64_t>> released;
    bool elsewhere = false;  // It said so only because the sensor was not with it just then.
    // For how long the group has been seen to deliver without it: with no writer of its sensor, and
    // with an archive's writer that has gone.
    Duration with_no_writer{};
    Duration with_a_mute_writer{};
    Uptime no_writer_from;  // So the cause is absent for every effect that had come by then.
    Uptime counted_to;
    std::map<NodeId, Witness> witnesses;
    Term written_in;        // The latest in which its sensor is known to have had a writer.
    Nodes out_of_reach_of;  // Replicas that cannot search for it, as while the tier is down.
    Uptime out_of_reach_since = never;
    Unexplained unexplained;
    bool had_writer = false;
    bool ruled_out = false;
  };

  struct Report {
    GroupId group{};
    NodeId from{};
    CauseNews::Synced said;
  };

  struct Inquiry {
    Instant not_before;
    Effect effect;              // The first that named it.
    std::uint64_t content = 0;  // Of any token that has one. Then the record's must be learnt.
    std::uint64_t catalog_sure_at = 0;  // After this many fetches, a group that it lacks is none.
    std::map<GroupId, Evidence> groups;
    std::optional<Report> report;  // The latest.
    std::vector<Key> chain;
    std::size_t asks = 0;
    Uptime ask_at;
    Uptime held_at = long_ago;  // A writer said that it has the question, and none has gone since.
    Uptime urgent_until = long_ago;
    Instant urgent_for;
    Instant asked_urgently_for = end_of_time;  // As the last question had it, if that was urgent.
    bool parked = false;                       // Nothing is asked until others have been settled.
    bool ruled_out_once = false;
  };

  // Of a writer from a group, as last seen.
  struct Absence {
    Term term;
    Uptime from;
    Duration span{};
  };

  struct Settled {
    Outcome outcome;
    Uptime for_arrivals_by;  // A cause that was absent for one effect may have come for the next.
  };

  struct NodeClock {
    Instant shown;
    Uptime heard_at;
  };

  Outcome outcome_of_read(Instant read, const Effect& effect);
  Inquiry& start(const Token& token, const Effect& effect);
  void unpark(const Key& key, Inquiry& inquiry);
  void unpark_some();
  void include(Inquiry& inquiry, GroupId group) const;
  void ask_by(const Key& key, Inquiry& inquiry, Uptime at);
  void ask(const Key& key, Inquiry& inquiry, bool is_repeat);
  bool on_asked(GroupId group, const Key& key);
  NodeId relay_in(GroupId group, const Nodes& roster) const;
  template <class Use>
  void with_evidence(const Key& key, GroupId group, Use use);
  void on_delivered(NodeId from, GroupId group, std::span<const CauseNews::Delivered> causes);
  void on_report(const Report& report);
  void on_out_of_reach(NodeId from, GroupId group, const Key& key);
  void on_expired(const Key& key, Inquiry& inquiry, Evidence& evidence);
  static void see_writer_in(const Term& term, Evidence& evidence);
  void on_missing(NodeId from, GroupId group, const CauseNews::Missing& cause,
                  const Inquiry& inquiry, Evidence& evidence);
  void count_unexplained(NodeId from, std::uint64_t progress, const Inquiry& inquiry,
                         Evidence& evidence) const;
  void share_absence(GroupId group, const CauseNews::Missing& cause, Uptime arrived,
                     Evidence& evidence);
  void settle(Key key, Outcome outcome, Uptime for_arrivals_by);
  bool settle_if_ruled_out(Key key, Inquiry& inquiry);
  void hasten_all(SensorId sensor);

  Context& context_;
  CausePost post_;
  std::unordered_map<Key, Inquiry, KeyHash> waiting_;
  std::set<std::pair<Uptime, Key>> to_ask_;
  std::deque<Key> parked_;  // Oldest first. Some are no longer.
  std::size_t under_way_ = 0;
  std::map<GroupId, NodeId> quickest_;  // The replica that last brought news first.
  std::map<GroupId, Absence> absences_;
  boost::unordered_flat_map<Key, Settled, KeyHash> settled_;
  std::deque<std::pair<Uptime, Key>> settled_order_;
  boost::container::flat_map<NodeId, NodeClock> node_clocks_;
  Uptime hastened_at_ = long_ago;
  Uptime questioned_at_ = long_ago;
  Uptime content_questioned_at_ = long_ago;
  Uptime absence_seen_at_ = long_ago;
  bool awaits_clocks_ = false;
  bool news_ = false;
};

}  // namespace freezeframe::gateway
