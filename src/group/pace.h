// V4: who keeps up, and so who should be a member. This is policy; any majority would be safe.
#pragma once

#include "base/few.h"
#include "group/state.h"
#include "group/timing.h"

namespace freezeframe::protocol {

// A replica is judged by how long it takes to reach what a majority already holds. So a slow
// gateway, or a disk that is slow everywhere, makes nobody a straggler.
//
// One that stops is evicted when the group's patience runs out, and readmitted as soon as it has
// caught up. One that is late again and again, however briefly, runs up a penalty, and stays out
// until that has worn off.
class Pace {
 public:
  explicit Pace(const ReplicaState& state) : state_(state) {}

  struct Advice {
    std::optional<Nodes> members;  // Adopt a view with these.
    bool ask = false;              // Someone seems to trail. Ask for rows before judging.
    Duration review_in = 1h;
  };

  // Call on each turn while the replica is working. `mine` is its own row.
  Advice review(const Row& mine);

  // Whether a review would find nothing to do: the last did, all are members, and the peers hold
  // the same batches as each other, and all but the latest of this replica's.
  bool is_in_step(const Row& mine) const;

  void on_ack_times(const AckTimes& times);
  void on_evicted(NodeId node);
  void on_hello(NodeId from, const Hello& hello);

  // How long a healthy replica may trail a majority, on this group's network and disks.
  Duration patience() const { return 2 * usual_ack_time_ + state_.allowance(); }

  // A new view is in force only once its members hold all that the quickest does. If a majority is
  // slow, two slow replicas that overtake each other would be swapped before any view ever was.
  bool is_majority_slow() const { return majority_ack_time_ > 4 * timing::patience_max; }

 private:
  using Counts = boost::container::small_vector<std::uint64_t, 2>;

  struct Runner {
    Counts target;  // What a majority held when the replica was last seen to be behind it.
    std::optional<Duration> behind_since;
    bool asked = false;
    bool kept_pace = false;  // It reached its last target within the allowance for distance.
    Duration steady_since = -1h;
    Duration ack_time{};                          // The latest that a writer reported.
    bool late = false;                            // That ack was.
    Duration rare_delay = timing::tolerance_min;  // Behind a majority, once in 200 acks.
    Duration suspicions_fade{};
    Duration penalty_ends = -1h;
    bool barred = false;  // Its penalty has passed the limit since the last review.
    Nodes unheard;        // As in its last Hello.
  };

  const Row* row_of(NodeId node) const;
  Counts majority_holds(const Nodes& replicas, const Row& mine) const;
  Duration leeway_of(const Runner& runner) const;
  bool is_penalised(const Runner& runner) const;
  void watch(Runner& runner, const Row* row, const Counts& majority, Advice& advice);
  void note_stall(Runner& runner);
  void penalise(Runner& runner, Duration penalty);
  bool has_proved_itself(NodeId node, const Row& mine) const;
  std::optional<Nodes> choose_members(const Nodes& replicas, const Row& mine);
  Duration behind_for(const Runner& runner) const;
  Duration evict_after() const;

  const ReplicaState& state_;
  FewByKey<NodeId, Runner, 3> runners_;
  Term term_;
  std::optional<std::uint64_t> view_in_step_;           // Its number, if the last review found so.
  Duration majority_ack_time_{};                        // The latest, in this term.
  Duration usual_ack_time_ = timing::patience_min / 2;  // Of a majority, nine times in ten.
};

}  // namespace freezeframe::protocol
