// Tries a gateway's new file out, before any of it applies.
#pragma once

#include <set>

#include "devices/feed.h"

namespace freezeframe::devices {

// Fails if it names a class that `catalog` lacks, or if a device that is being recorded would still
// be listed and no longer be recorded. `names` are those that the gateway has had.
Result<> check_reload(const GatewaySettings& running, GatewaySettings changed, Feed& feed,
                      const Catalog& catalog, const std::set<std::string>& names);

}  // namespace freezeframe::devices
