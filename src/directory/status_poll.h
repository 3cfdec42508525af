// One round of asking replicas for their status.
#pragma once

#include "base/host.h"
#include "directory/health.h"

namespace freezeframe::directory {

class StatusPoll final : public Machine {
 public:
  // The answer to `request` must be a ReplicaStatus.
  StatusPoll(Network& network, const std::map<GroupId, Nodes>& replicas, GroupMessage request);

  // Each replica has answered, or cannot be reached.
  bool done() const { return awaited_.empty(); }
  const ClusterStatus& answers() const { return answers_; }

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;

 private:
  Network& network_;
  GroupMessage request_;
  std::set<std::pair<NodeId, GroupId>> awaited_;
  std::set<NodeId> dropped_once_;
  ClusterStatus answers_;
  Uptime ask_at_ = long_ago;
};

}  // namespace freezeframe::directory
