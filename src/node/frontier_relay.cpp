#include "node/frontier_relay.h"

#include "wire/message.h"

namespace freezeframe {

void relay(const ServiceContext& context, Peer from, RelayedFrontier message) {
  if (!is_node(from)) {
    if (!is_node(peer_of(message.replica))) return;
    const RelayedFrontier question{message.of, message.replica, context.group, from};
    context.network.send(peer_of(message.replica), {message.of, KeyMessage{question}});
  } else if (!message.frontier) {
    if (!context.replica.verified()) return;
    message.frontier = context.replica.frontier();
    context.network.send(from, {message.via, KeyMessage{message}});
  } else if (!is_node(message.asker)) {
    context.network.send(message.asker, {context.group, KeyMessage{message}});
  }
}

}  // namespace freezeframe
