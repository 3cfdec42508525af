// Keeps the directory's writer in touch with the nodes and clients that it is cut off from, by way
// of the directory's other replicas.
#pragma once

#include <map>

#include "base/host.h"
#include "wire/message.h"

namespace freezeframe::directory {

// The writer's network. A request to a node that has left others unanswered is also sent by way of
// each replica that follows the writer.
class DetouringNetwork final : public Network {
 public:
  explicit DetouringNetwork(Network& network) : network_(network) {}

  void send(Peer to, const Message& message) override;

  void on_turn(Uptime now) { now_ = now; }
  void on_following(NodeId replica, Uptime now) { followers_[replica] = now; }
  void on_heard_directly(NodeId node) { unanswered_since_.erase(node); }

 private:
  Network& network_;
  Uptime now_;
  std::map<NodeId, Uptime> followers_;
  std::map<NodeId, Uptime> unanswered_since_;
};

// Another replica's part.
class Detour {
 public:
  explicit Detour(Network& network) : network_(network) {}

  void pass_to_node(NodeId writer, const Detoured& request, Uptime now);
  void on_node_message(NodeId from, GroupId group, const GroupMessage& message, Uptime now);

  void pass_to_writer(NodeId writer, Peer client, DirectoryMessage request, Uptime now);
  void on_writers_answer(DirectoryMessage answer);

 private:
  struct Asker {
    Peer peer{};
    Uptime until;
  };

  Network& network_;
  std::map<NodeId, Asker> of_nodes_;
  std::map<RequestId, Asker> of_requests_;
  Uptime sweep_at_ = long_ago;
};

}  // namespace freezeframe::directory
