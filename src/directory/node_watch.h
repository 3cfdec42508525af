// Which nodes are running, as the directory's writer hears it, and what each says of itself.
#pragma once

#include <set>

#include "base/host.h"
#include "wire/directory_messages.h"
#include "wire/group_messages.h"

namespace freezeframe::directory {

// How often nodes, and groups that have nothing to do, are asked how they are.
Duration quiet_interval(const Catalog& catalog);

class NodeWatch {
 public:
  struct Heard {
    Uptime since = never;  // It has answered without a break from then on.
    Uptime last = long_ago;
    std::optional<NodeFacts> facts;
    unsigned unanswered = 0;  // Rounds of asking, so that a pause here condemns nobody.
    std::optional<FeatureLevel> level;
  };

  void ask_all(Network& network, const Catalog& catalog);
  void on_status(NodeId from, const ReplicaStatus& status, Now now);

  // It counts as having only just come.
  void unsettle(NodeId node, Now now) { heard_[node].since = now.steady; }

  // It has just been given so much, which its next figures may not show yet.
  void on_copied(NodeId node, std::uint64_t bytes, Now now);

  // Null unless it is running.
  const Heard* find(NodeId node, Now now) const;
  std::set<NodeId> running(Now now) const;

  // Those that may be given a replica: they run, and have the highest level that any group has
  // reached. Such a group would keep any other out (U1).
  std::set<NodeId> fit_to_join(Now now) const;
  void on_level_reached(FeatureLevel level) { level_needed_ = std::max(level_needed_, level); }

  // Those that have no replica, and have left several questions unanswered. Nothing while any such
  // node has yet to answer this writer, and may still.
  std::optional<Nodes> gone(const Catalog& catalog, Now now) const;

  // The nodes that are on another host than the catalogue says.
  PutNodes news_for(const Catalog& catalog, Now now) const;

 private:
  struct Copied {
    NodeId node{};
    std::uint64_t bytes = 0;
    Uptime at;
  };

  void deduct(const Copied& copied);

  std::map<NodeId, Heard> heard_;
  std::vector<Copied> copied_;
  Duration gone_after_{};
  FeatureLevel level_needed_{};
};

}  // namespace freezeframe::directory
