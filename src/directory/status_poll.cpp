#include "directory/status_poll.h"

#include "directory/timing.h"
#include "wire/message.h"

namespace freezeframe::directory {

StatusPoll::StatusPoll(Network& network, const std::map<GroupId, Nodes>& replicas,
                       GroupMessage request)
    : network_(network), request_(std::move(request)) {
  for (const auto& [group, nodes] : replicas) {
    answers_[group];
    for (const NodeId node : nodes) awaited_.emplace(node, group);
  }
}

void StatusPoll::on_message(Peer from, Message&& message, Now /*now*/) {
  auto* status = std::get_if<ReplicaStatus>(std::get_if<GroupMessage>(&message.body));
  if (status != nullptr && is_node(from) && awaited_.erase({node_of(from), message.group}) != 0) {
    answers_[message.group][node_of(from)] = std::move(*status);
  }
}

// The first disconnect may be of an old connection to a node that has since restarted.
void StatusPoll::on_disconnect(Peer peer, Now /*now*/) {
  if (!is_node(peer) || dropped_once_.insert(node_of(peer)).second) return;
  std::erase_if(awaited_, [&](const auto& each) { return each.first == node_of(peer); });
}

Uptime StatusPoll::on_turn(Now now) {
  if (now.steady >= ask_at_) {
    if (auto* ask = std::get_if<AskStatus>(&request_)) ask->clock = now.wall;
    for (const auto& [node, group] : awaited_) network_.send(peer_of(node), {group, request_});
    ask_at_ = now.steady + timing::repeat_every;
  }
  return ask_at_;
}

}  // namespace freezeframe::directory
