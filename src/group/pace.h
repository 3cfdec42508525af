// V4: who keeps up, and so who should be a member. This is policy; any majority would be safe.
#pragma once

#include <map>

#include "group/state.h"

namespace freezeframe::protocol {

// A replica is judged by how long it takes to reach what a majority already holds. So a slow
// gateway, or a disk that is slow everywhere, makes nobody a straggler.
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

  void on_evicted(NodeId node);

 private:
  using Counts = boost::container::small_vector<std::uint64_t, 2>;

  struct Runner {
    Counts target;  // What a majority held when the replica was last seen to be behind it.
    std::optional<Duration> behind_since;
    bool asked = false;
    Duration steady_since = -1h;
    unsigned evictions = 0;
  };

  const Row* row_of(NodeId node) const;
  Counts majority_holds(const Nodes& replicas, const Row& mine) const;
  void watch(Runner& runner, const Row* row, const Counts& majority, Advice& advice);
  std::optional<Nodes> choose_members(const Nodes& replicas, const Row& mine);
  Duration behind_for(const Runner& runner) const;
  Duration evict_after() const;

  const ReplicaState& state_;
  std::map<NodeId, Runner> runners_;
  Term term_;
};

}  // namespace freezeframe::protocol
