// The one guard of every port that serves a cluster's data: where it may listen, and whether.
#pragma once

#include "runtime/cluster/cluster_file.h"

namespace freezeframe {

// Who can use a port once it is open.
enum class Access {
  cluster,   // Those with a credential, if the cluster has TLS. Otherwise anyone.
  anyone,    // Its protocol has no security.
  declared,  // Anyone, and the operator has said so of this port.
};

// `unsafe` if strangers beyond loopback could use it, unless the cluster file says `insecure`.
// A name means the address of this machine that it has. Only a node or collector, which is given as
// `own`, listens at every interface for its name: a machine's own name often means loopback there,
// and it has no other address to go by.
Result<SocketAddress> guarded_address(const ClusterFile& cluster, const Address& address,
                                      Access access, std::optional<NodeId> own = {});

}  // namespace freezeframe
