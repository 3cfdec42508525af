// A restore's files, written into the folder of a group that the node does not yet host.
#pragma once

#include "node/node.h"

namespace freezeframe {

// Answers with a Seeded, once the chunk is written and, if it ends its file, synced.
void take_seed(Node::Host& host, Peer from, GroupId group, Seed seed, bool is_hosted);

}  // namespace freezeframe
