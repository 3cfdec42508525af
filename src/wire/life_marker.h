// A network that puts its owner's life in each message (I1).
#pragma once

#include "base/host.h"
#include "wire/message.h"

namespace freezeframe {

class LifeMarker final : public Network {
 public:
  explicit LifeMarker(Network& network, Life own = {}) : life(own), network_(network) {}

  void send(Peer to, const Message& message) override {
    network_.send(to, {message.group, message.body, life});
  }

  Inflow inflow(Peer from) const override { return network_.inflow(from); }

  Life life;

 private:
  Network& network_;
};

}  // namespace freezeframe
