// Answers the gateways whose effects wait for records of this group, and has those records sent
// soon. The replicas report one that is saved from now on. Of any other, only this writer knows at
// once.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/group_state.h"
#include "gateway/live/acked_verdicts.h"
#include "gateway/live/causes.h"

namespace freezeframe::gateway {

class Questions {
 public:
  Questions(GroupState& group, Causes& causes)
      : context_(group.context), group_(group), causes_(causes), acked_(group.context) {}

  void add(NodeId via, const AskWriter& ask);

  bool empty() const { return questions_.empty(); }
  void on_acked(const BatchView& batch);

  // Call it in each turn, after the records have been judged. It also insists on this group's own.
  Uptime review();

  // As of that: whether one of them waits for the open draft; and whether a whole line somewhere
  // waits for this group to read further, so that it must do so even if it has no room.
  bool want_a_batch() const { return wanted_batch_ == group_.drafts.open().number(); }
  bool want_input() const { return input_wanted_for_ != end_of_time; }

  // The base time of the oldest effect that waits for that.
  Instant input_wanted_for() const { return input_wanted_for_; }

  // Of this group's own oldest effect: its base time, and for how long it has been the oldest.
  Instant oldest_effect() const { return oldest_effect_; }
  Instant seal_held_at() const { return oldest_is_timed_ ? oldest_effect_ : end_of_time; }
  Duration seal_held_for() const { return context_.now.steady - oldest_since_; }
  bool counts_an_absence() const { return causes_.counts_an_absence(); }

  // Whether acked drafts are worth keeping, so that a recent cause need not be sought in the log.
  bool are_frequent() const { return context_.now.steady < asked_at_ + 1s; }

  // Whether there have been some, and each takes so long to come that a cause should not wait for
  // its own.
  bool come_slowly() const { return unasked_max_ > 0; }

  // Whether they do, and at the last review the open draft had a record that is likely to be asked
  // about.
  bool expect_one() const { return unasked_batch_ == group_.drafts.open().number(); }

  // What the stream had not acked will be judged again, perhaps otherwise.
  void on_closed();

 private:
  using Route = std::pair<NodeId, Peer>;

  using Id = std::tuple<NodeId, Peer, SensorId, std::uint32_t, std::uint64_t>;

  struct Question {
    Id id() const { return {route.first, route.second, key.sensor, key.session, key.seq}; }

    Key key;
    // Its sensor's index, if the last answer was to wait for a key that had yet to be judged.
    std::optional<std::uint32_t> waits_at;
    Uptime due_by;         // An on-time cause has reached this gateway by then.
    bool in_line = false;  // The record is known to wait here.
    Route route;
    std::optional<Duration> age;  // Of its effect, until the next review dates that.
    Uptime arrived;               // Its effect, by the asker's clock.
    Uptime expires_at;
    bool repeated = false;  // The asker wants a sign of life.
    bool urgent = false;
    bool holds_seal = false;
    bool behind_others = false;
    Instant urgent_for;
    std::vector<Key> chain_told;
    std::uint64_t reported_from = UINT64_MAX;  // The replicas watch this batch, and later ones.
    std::optional<Judged> judged;              // Its values are not kept.
    std::uint64_t content_named = 0;           // By the effect's token.
    std::uint64_t content_judged = 0;
    std::uint64_t within = 0;  // It may be in so many batches, too far back to find until the ack.
  };

  // Of the span that is being counted.
  struct Tally {
    Uptime ends_at = long_ago;
    std::size_t questions = 0;
    Duration quickest_ack = Duration::max();
    double highest_rate = 0;  // Of the sensors that were asked about.
    std::size_t unasked = 0;  // Batches that were hurried for a likely cause.
  };

  bool remembers() const;
  std::size_t unasked_earned() const;
  void end_tally(std::size_t unasked_max);
  void look_for_a_likely_cause();
  void insist();
  void follow_look_ups();
  void remove(std::size_t place);
  bool reads_on_for(const Question& question) const;
  bool is_overdue(const Question& question) const;
  bool has_a_new_chain(const Key& key, const Question& question, const Waiting::Line* line) const;
  void look_for(std::uint32_t index, const Key& key, Question& question) const;
  bool answer(const Key& key, Question& question, const std::function<WriterNews&()>& news);
  WriterNews::Held held(const Key& key, const Waiting::Line* line) const;

  Context& context_;
  GroupState& group_;
  Causes& causes_;
  AckedVerdicts acked_;
  std::vector<Question> questions_;
  boost::unordered_flat_map<Id, std::size_t> places_;
  std::uint64_t wanted_batch_ = 0;
  Instant input_wanted_for_ = end_of_time;
  Instant oldest_effect_ = end_of_time;
  bool oldest_is_timed_ = false;
  Uptime oldest_since_;
  std::size_t waiting_bytes_ = 0;
  Uptime looked_up_at_;           // When its lines last shrank, or waited for no look-up.
  bool awaits_look_ups_ = false;  // And so reads on for nobody.
  Tally tally_;
  std::size_t unasked_max_ = 0;  // In this span.
  std::optional<std::uint64_t> unasked_batch_;
  double highest_rate_ = 0;                   // As in the last tally that had a question.
  std::vector<std::uint32_t> likely_causes_;  // Sensors that report no more often than those.
  Uptime acked_at_ = long_ago;
  Uptime asked_at_ = long_ago;
  Uptime review_all_at_ = long_ago;
};

}  // namespace freezeframe::gateway
