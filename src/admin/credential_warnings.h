// What `status` says of the clients' credentials. Each node tells of its own.
#pragma once

#include "freezeframe/catalog.h"
#include "runtime/cluster/cluster_file.h"

namespace freezeframe {

// Of those that expire soon, as far as this machine knows them, and of each entry of `revoked` that
// matches none that it or the directory knows.
std::vector<std::string> warnings_of_credentials(const ClusterFile& cluster,
                                                 const Catalog& catalog);

// Says that this machine cannot see the expiry of some credentials, if its list lacks any.
std::optional<std::string> note_on_unseen_credentials(const ClusterFile& cluster,
                                                      const Catalog& catalog);

}  // namespace freezeframe
