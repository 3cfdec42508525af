// The folder of a gateway's spool.
#pragma once

#include <filesystem>

#include "base/host.h"
#include "freezeframe/gateway.h"

namespace freezeframe::gateway {

// How the paths of this cluster, dataset and slot begin.
std::string spool_stem(const GatewayOptions& options, std::string_view cluster);

// A folder within `options.spool` that is of this cluster, dataset and slot, and that no other
// gateway is using. If there can be none, every use of the disk fails with the reason, so that the
// gateway goes on and reports a failing spool.
std::unique_ptr<Disk> open_spool(const GatewayOptions& options, std::string_view cluster);

// Moves what ended runs under `former`'s spool and slot have left into the folder that `open_spool`
// will choose. The dataset is that of `options`. A crash meanwhile loses nothing.
Result<> take_over_spool(const GatewayOptions& former, const GatewayOptions& options,
                         std::string_view cluster);

// The folders within `spool` that hold records, and that no gateway is using.
std::vector<std::filesystem::path> unused_spools(const std::filesystem::path& spool);

}  // namespace freezeframe::gateway
