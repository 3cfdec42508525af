// A cluster on this machine, in one folder: cluster.toml, and node-N/ and node-N.log for each node.
#pragma once

#include "runtime/cluster/cluster_file.h"
#include "runtime/process.h"

namespace freezeframe {

struct LocalPlan {
  std::uint32_t nodes = 0;
  std::uint16_t port = 7400;  // Node N listens at port + N, and is in rack N % 3.
  std::string host = "127.0.0.1";
  // Keeps out the machine's other users. Off, since a local cluster listens only on loopback, and
  // TLS cost 0.15 ms and 15% more CPU. Turn it on where others can log in. See
  // journal/waiting-and-sending.md.
  bool tls = false;
  std::uint32_t collectors = 0;  // Collector N listens at port - 1 - N.
};

// A random address in 127.0.0.0/8. All of its ports are free, and stay so while a node is down,
// however many clusters run at once.
std::string private_loopback_host();

// Writes `folder`/cluster.toml, and starts nothing. If the file is there, its id and nodes are
// kept, nodes are added up to `plan.nodes`, and a stopped cluster moves to the plan's address.
Result<ClusterFile> plan_local_cluster(const std::filesystem::path& folder, const LocalPlan& plan);

std::filesystem::path data_folder_of(const ClusterFile& cluster, NodeId node);
std::filesystem::path log_file_of(const ClusterFile& cluster, NodeId node);

// The id of the node's process, be it running or paused.
std::optional<int> local_process_of(const ClusterFile& cluster, NodeId node);

// Runs `freezeframe node` or `collector` for each that has no process, and waits until those
// listen. If one cannot start, ends the others that it started and returns that node's last words.
Result<std::vector<NodeId>> start_local_nodes(const ClusterFile& cluster, Lifetime lifetime);

// For callers that start the processes themselves.
bool is_listening(const Address& address);

// Returns how many were running. The data stays.
std::size_t stop_local_nodes(const ClusterFile& cluster);

}  // namespace freezeframe
