// Stands in for the operator's commands: it repeats each request until it has had its effect.
#pragma once

#include <algorithm>

#include "wire/message.h"
#include "world/process.h"

namespace freezeframe::sim {

class Administrator final : public Machine {
 public:
  struct Request {
    Message message;
    std::function<Nodes()> recipients;  // Empty once it is done.
  };

  explicit Administrator(Network& network) : network_(network) {}

  void ask(Request request) { requests_.push_back(std::move(request)); }
  bool idle() const { return requests_.empty(); }

  void on_message(Peer /*from*/, Message&& /*message*/, Now /*now*/) override {}
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}

  Uptime on_turn(Now now) override {
    if (now.steady >= ask_at_) {
      ask_at_ = now.steady + 20ms;
      std::erase_if(requests_, [](const Request& request) { return request.recipients().empty(); });
      for (const Request& request : requests_) {
        for (const NodeId node : request.recipients())
          network_.send(peer_of(node), request.message);
      }
    }
    return idle() ? never : ask_at_;
  }

 private:
  Network& network_;
  std::vector<Request> requests_;
  Uptime ask_at_ = long_ago;
};

}  // namespace freezeframe::sim
