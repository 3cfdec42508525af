// Sends questions about causes to the replicas, no faster than each answers.
//
// When one gateway stalls, every other asks its groups. If they all repeated at a fixed pace, that
// would fill the links, more causes would be slow, and the questions would outlast the stall.
#pragma once

#include <map>

#include "gateway/context.h"

namespace freezeframe::gateway {

class CausePost {
 public:
  struct Question {
    AskWriter::Detail of_writer;
    std::optional<Instant> of_log;  // If it is sought there too: not before this.
    bool presses = false;           // Otherwise its writer has it, and will answer unasked.
  };

  // An unanswered replica is asked again after a wait that doubles between these.
  CausePost(Context& context, Duration wait_min, Duration wait_max)
      : context_(context), wait_min_(wait_min), wait_max_(wait_max) {}

  // A repeat waits for the replica's turn. Anything else goes with the next `send`.
  void add(GroupId group, NodeId node, const Key& key, Question question, bool is_repeat);
  void on_answer(GroupId group, NodeId node);
  void on_writers_answer(GroupId group, NodeId via);

  // This gateway could reach nobody, so what went unanswered says nothing of the replicas.
  void on_outage_ended();

  // How long an answer to a repeat usually takes.
  Duration round_trip() const { return round_trip_; }

  // Gives when more is due. `goes` is called as a question leaves, and says if it is still wanted.
  Uptime send(const std::function<bool(GroupId, const Key&)>& goes);

 private:
  using Place = std::pair<GroupId, NodeId>;

  struct Replica {
    Uptime asked_at = long_ago;
    Uptime unanswered_from = never;  // The first repeat that no writer has answered.
    Uptime free_at = long_ago;
    Duration wait{};        // Zero once it has answered.
    bool repeated = false;  // It was last asked something that is answered at once.
  };

  struct Letter {
    std::map<Key, Question> questions;
    bool only_repeats = true;
    bool presses = false;
  };

  // The replicas take turns at it, from the one that was last kept waiting.
  struct Budget {
    Uptime paid_until = long_ago;
    Place first;
  };

  using Goes = std::function<bool(GroupId, const Key&)>;

  Uptime send(Budget& budget, Duration price, const Goes& goes);
  void send(const Place& to, const Letter& letter);
  void note_sent(const Letter& letter, Replica& replica);
  Budget& budget_for(const Letter& letter);

  Context& context_;
  Duration wait_min_;
  Duration wait_max_;
  Uptime outage_ended_at_ = long_ago;
  std::map<Place, Replica> replicas_;
  std::map<Place, Letter> letters_;
  Budget usual_;
  Budget reminders_;  // While there are many letters, for those that do not press.
  bool has_many_ = false;
  Duration round_trip_{};
};

}  // namespace freezeframe::gateway
