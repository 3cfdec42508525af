// The real Network. A client has one connection to each node, which carries the answers too. A node
// dials each peer twice, so that rows never queue behind bulk data, and only sends on those.
#pragma once

#include <set>

#include "runtime/network/link.h"
#include "runtime/network/listener.h"

namespace freezeframe::runtime {

class Transport final : public Network {
 public:
  Transport(Endpoint& endpoint, Visitor::AnswerHttp answer_http)
      : endpoint_(endpoint), listener_(endpoint, std::move(answer_http)) {}

  const Listener& listener() const { return listener_; }
  Result<> listen(const Address& address) { return listener_.listen(address); }

  // Only queues. `flush` makes the system calls, one for each peer.
  void send(Peer to, const Message& message) override;
  void flush();

  // As in EventLoop.
  void dial_ahead(const std::set<NodeId>& nodes);

  Inflow inflow(Peer from) const override;

  bool has_messages_to_self() const { return !to_self_.empty(); }
  void deliver_messages_to_self();

  std::optional<int> process_of(NodeId node) const;

  // The one on which the node answers, which is `otherwise` if it was never sent anything. Null
  // while any link needs events to send what it has.
  const Descriptor* sole_socket_to_watch(NodeId node, const Descriptor& otherwise) const;

 private:
  struct Links {
    std::unique_ptr<Link> prompt;
    std::unique_ptr<Link> bulk;
  };

  Links* links_to(NodeId node);
  std::unique_ptr<Link> take_link_to(NodeId node);
  Link* link_to_dial_ahead(NodeId node);
  void dial_next_ahead();
  void close_revoked();

  Endpoint& endpoint_;
  Listener listener_;
  std::unordered_map<NodeId, Links> links_;
  // Those that have carried nothing are kept apart, since each turn may look at all the others.
  std::unordered_map<NodeId, std::unique_ptr<Link>> unused_links_;
  std::vector<NodeId> to_dial_ahead_;
  std::vector<Link*> to_flush_;
  std::vector<Message> to_self_;
};

}  // namespace freezeframe::runtime
