// A storage node or a collector as a process.
#pragma once

#include "runtime/cluster/cluster_file.h"
#include "runtime/hooks.h"

namespace freezeframe {

// Locks `folder`, opens the groups in it and serves them until SIGTERM or SIGINT. Call it before
// starting any thread, so that every thread leaves those signals to it.
Result<> run_node(const ClusterFile& cluster, NodeId id, const std::filesystem::path& folder,
                  const Hooks& hooks = {});

// The same for a collector. It locks `folder` if that is not empty, and stores nothing.
Result<> run_collector(const ClusterFile& cluster, std::uint32_t number,
                       const std::filesystem::path& folder, const Hooks& hooks = {});

}  // namespace freezeframe
