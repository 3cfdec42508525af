// Finds out when the causes of parked records are delivered.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "gateway/context.h"

namespace freezeframe::gateway {

class Causes {
 public:
  struct Outcome {
    enum class State { waiting, delivered, failed };
    State state = State::waiting;
    Stamp least{beginning_of_time};  // That an effect may have.
  };

  explicit Causes(Context& context) : context_(context) {}

  // The first call about a record starts the inquiry.
  Outcome outcome_of(const Token& token);

  // Whether any outcome has changed since the last call.
  bool take_news() { return std::exchange(news_, false); }

  void on_news(NodeId from, GroupId group, const CauseNews& news);
  Uptime on_turn();

 private:
  struct Witness {
    std::uint64_t progress = 0;
    Uptime at;
  };

  struct Inquiry {
    Token token;
    Uptime ask_at = long_ago;
    // For how long each group has gone on delivering without it. The least counts.
    std::map<GroupId, Duration> missed_for;
    std::map<std::pair<GroupId, NodeId>, Witness> witnesses;
    std::map<GroupId, Uptime> counted_to;
  };

  void start(const Token& token);
  void settle(const Key& key, Outcome outcome);
  bool has_run_out(const Inquiry& inquiry) const;

  Context& context_;
  std::map<Key, Inquiry> waiting_;
  std::map<Key, Outcome> settled_;
  std::deque<std::pair<Uptime, Key>> settled_order_;
  Uptime ask_at_ = never;
  bool news_ = false;
};

}  // namespace freezeframe::gateway
