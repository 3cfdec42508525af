// Samples a live group's lag at even steps, with who is holding the frontier, and keeps an hour of
// that. It sets no timer: the frontier stands still between turns, so a turn takes the samples that
// have fallen due since the last.
#pragma once

#include <deque>

#include "group/state.h"
#include "wire/lag_report.h"

namespace freezeframe {

class LagLog {
 public:
  void on_append(const Append& append, Uptime now);

  // Call it once the replica has drawn its conclusions.
  void on_turn(const protocol::ReplicaState& state, Instant frontier, Now now) {
    if (now.steady >= sample_at_) [[unlikely]]
      sample(state, frontier, now);
    if (std::exchange(frontier_, frontier) != frontier) moved_at_ = now.steady;
  }

  const LagHistogram& since_start() const { return since_start_; }

  // The span is taken in whole seconds; or past two minutes, in whole half minutes.
  LagReport report(Duration span, Uptime now) const;

 private:
  struct Told {
    StreamId stream{};
    SealHolder seal;
    Uptime silent_from;
  };

  struct Slice {
    Uptime end;
    LagReport lag;
  };

  struct Series {
    Duration length;
    std::deque<Slice> slices;

    LagReport& at(Uptime time);
  };

  void sample(const protocol::ReplicaState& state, Instant frontier, Now now);
  std::optional<Holder> find_holder(const protocol::ReplicaState& state, Instant frontier, Now now);

  Uptime sample_at_ = long_ago;
  Instant frontier_ = beginning_of_time;  // As of the last turn.
  Uptime moved_at_ = long_ago;
  std::optional<Holder> holder_;  // As of the last turn that took a sample.
  std::string last_gateway_;      // It had the least seal then, and counts as silent from
  Uptime silent_from_ = never;    // this on.
  std::vector<Told> told_;        // By stream.
  LagHistogram since_start_;
  Series fine_{1s};
  Series coarse_{30s};
};

}  // namespace freezeframe
