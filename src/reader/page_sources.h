// Shares a long read's pages among a group's replicas. A quick one gets more of them.
#pragma once

#include <map>

#include "wire/epoch.h"

namespace freezeframe::reads {

class PageSources {
 public:
  explicit PageSources(Nodes roster) : roster_(std::move(roster)), willing_(roster_) {}

  // The replica to ask first for one more page.
  NodeId choose();

  // If another has answered in its place, the chosen one is passed over for a while.
  void on_answer(std::optional<NodeId> chosen, NodeId from);

  // Unless it is the only one left.
  void pass_over(NodeId node);

 private:
  Nodes roster_;
  Nodes willing_;
  std::map<NodeId, std::size_t> asked_;  // And not yet answered.
  std::size_t answers_ = 0;
};

}  // namespace freezeframe::reads
