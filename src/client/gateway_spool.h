// The folder of a gateway's spool.
#pragma once

#include "base/host.h"
#include "freezeframe/gateway.h"

namespace freezeframe::gateway {

// A folder within `options.spool` that is of this cluster, dataset and slot, and that no other
// gateway is using. If there can be none, every use of the disk fails with the reason, so that the
// gateway goes on and reports a failing spool.
std::unique_ptr<Disk> open_spool(const GatewayOptions& options, std::string_view cluster);

}  // namespace freezeframe::gateway
