// Tells gateways what a group has delivered under a key: tails, verdicts and causes.
#pragma once

#include <map>

#include "node/service.h"
#include "wire/key_messages.h"

namespace freezeframe {

class KeyService {
 public:
  explicit KeyService(const ServiceContext& context) : context_(context) {}

  void on_message(Peer from, KeyMessage&& message, Now now);
  void on_disconnect(Peer peer, Now now);
  Uptime on_turn(Now now);

 private:
  ServiceContext context_;
};

}  // namespace freezeframe
