// Lets a gateway that cannot hear one group learn, through another, whether that one goes on.
#pragma once

#include "node/service.h"
#include "wire/key_messages.h"

namespace freezeframe {

// Takes the message one step further on its way there and back. It keeps nothing.
void relay(const ServiceContext& context, Peer from, RelayedFrontier message);

}  // namespace freezeframe
