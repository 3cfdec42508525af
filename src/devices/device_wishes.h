// The sensors that a gateway of devices must hold of a large catalogue, to choose as it would from
// the whole.
#pragma once

#include <set>

#include "devices/route.h"
#include "devices/settings.h"
#include "directory/scope.h"

namespace freezeframe::devices {

// Those that it has had under any of its names, or shares, or is told that its devices had.
directory::Wish wish_for_own(const GatewaySettings& settings,
                             const std::set<std::string>& gateways);

// Those of these PMUs' stations and names, and the kin of what is held. Once they have come, there
// may be more.
directory::Wish wish_for_heard(const Dataset& dataset, std::span<const PmuFacts* const> pmus);

}  // namespace freezeframe::devices
