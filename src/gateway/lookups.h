// Records whose keys may have a verdict already, while replicas are asked about them.
#pragma once

#include <map>

#include "gateway/context.h"
#include "gateway/draft.h"
#include "gateway/sensor_state.h"
#include "stream/stream_writer.h"

namespace freezeframe::gateway {

class Lookups {
 public:
  // What was learned of one key, with the offers that bear it.
  struct Answer {
    std::vector<Held> offers;
    std::optional<Judged> judged;  // Nothing if it has no verdict.
    bool expired = false;          // Or it had one, which is past retention.
  };

  Lookups(Context& context, GroupId group) : context_(context), group_(group) {}

  // The search goes back to `not_before`. If the sensor came here by a move, its former groups are
  // asked too.
  void add(Held held, Instant not_before, const SensorState& sensor);

  // Takes back the offers of one sensor, or of all.
  std::vector<Held> withdraw(std::optional<SensorId> sensor = {});

  // Gives the answers, by key, once every group asked has replied. They last until the next call.
  std::vector<Answer> on_found(GroupId from, const FoundVerdicts& found);

  // `count` batches of the stream hold every verdict that this gateway has given so far.
  Uptime on_turn(const StreamWriter& writer, std::uint64_t count);

  bool empty() const { return asking_.empty(); }

  // The least base time of those that may still turn out to be new and on time.
  Instant hold() const { return hold_; }
  void raise_hold(Instant seal);
  Uptime oldest() const;

 private:
  struct Sought {
    std::vector<Held> offers;
    Instant not_before = end_of_time;
    std::vector<GroupId> groups;  // None, if its sensor has never moved.
  };

  struct Round {
    std::uint64_t request = 0;
    std::vector<Key> keys;
    std::map<GroupId, AskVerdicts> unanswered;
    std::size_t attempts = 0;
    Uptime ask_at = long_ago;
  };

  bool times_are_fixed() const {
    return context_.dataset->archive && context_.setup.options.keys_fix_times;
  }
  void start_round(const StreamWriter& writer, std::uint64_t count);
  std::vector<Answer> end_round();

  Context& context_;
  GroupId group_;
  std::map<Key, Sought> asking_;
  Instant arrived_after_ = beginning_of_time;
  Instant hold_ = end_of_time;
  Instant seal_ = beginning_of_time;
  std::optional<Round> round_;
  std::size_t replica_ = 0;  // Whom to ask first: the one that answered last.
  BatchContent found_;
  std::vector<Key> expired_;
};

}  // namespace freezeframe::gateway
