// A service answers one family of messages for one replica. It lives and dies with that replica.
#pragma once

#include "base/host.h"
#include "group/standing.h"

namespace freezeframe {

class History;

// Each service is built from this, and has the methods of a Machine, with its own family in place
// of Message. Its turn follows the replica's.
struct ServiceContext {
  NodeId node;
  GroupId group;
  Network& network;
  Standing& replica;
  History& history;
  std::uint64_t seed;  // Random, and different at each start.
};

}  // namespace freezeframe
