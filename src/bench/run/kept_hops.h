// A gateway's hops, as it keeps them for its next process. An hour's take longer to send than the
// gateway's grace, and a restart must last only as long as its event says.
#pragma once

#include <filesystem>

#include "bench/load/fleet.h"

namespace freezeframe::bench {

using Hops = std::vector<std::vector<Hop>>;  // As in `Fleet::hops_of`.

Result<> keep_hops(const std::filesystem::path& file, const Hops& hops);

// Nothing if none were kept.
std::optional<Hops> kept_hops(const std::filesystem::path& file);

}  // namespace freezeframe::bench
