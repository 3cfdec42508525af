#include "runtime/cluster/local_cluster.h"

#include <poll.h>

#include <thread>

#include "runtime/clock.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/whole_file.h"
#include "runtime/network/socket.h"
#include "runtime/security/certificates.h"
#include "runtime/timing.h"

namespace freezeframe {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t racks = 3;

struct Child {
  NodeEntry node;
  int process;
};

Result<> wait_for(const ClusterFile& cluster, const NodeEntry& node, int process, Uptime deadline) {
  const fs::path log = log_file_of(cluster, node.id);
  while (!is_listening(node.address)) {
    // A `local up` that runs beside this one may have been first to start it.
    if (child_has_ended(process) && !local_process_of(cluster, node.id)) {
      return fail(ErrorCode::failed, "{} could not start; {} ends with: {}", name_of(node.id),
                  log.native(), last_line_of(log));
    }
    if (steady_now() > deadline) {
      return fail(ErrorCode::unavailable, "{} does not listen at {}; see {}", name_of(node.id),
                  node.address.text(), log.native());
    }
    std::this_thread::sleep_for(timing::poll_nodes_every);
  }
  return {};
}

Result<> place(const ClusterFile& cluster, NodeEntry& node, const Address& first) {
  if (local_process_of(cluster, node.id)) {
    return fail(ErrorCode::usage, "{} is running at {}; run `local down` before moving it",
                name_of(node.id), node.address.text());
  }
  const std::int64_t number = number_of(node.id);
  const std::int64_t port = first.port + (is_collector(node.id) ? -1 - number : number);
  if (port < 1 || port > UINT16_MAX) {
    return fail(ErrorCode::usage, "{} would need port {}, and ports are from 1 to 65535",
                name_of(node.id), port);
  }
  node.address = {first.host, static_cast<std::uint16_t>(port)};
  return {};
}

bool needs_starting(const ClusterFile& cluster, NodeId node) {
  if (const std::optional<int> process = local_process_of(cluster, node)) {
    wait_if_ending(*process, timing::node_stop_patience);
  }
  return !local_process_of(cluster, node);
}

Result<> start_and_wait(const ClusterFile& cluster, Lifetime lifetime,
                        std::vector<Child>& children) {
  for (const NodeEntry& node : cluster.servers()) {
    if (node.struck || !needs_starting(cluster, node.id)) continue;
    if (is_listening(node.address)) {
      if (local_process_of(cluster, node.id)) continue;
      return fail(
          ErrorCode::failed,
          "{} is taken, perhaps by another local cluster; stop that, or give another --port",
          node.address.text());
    }
    const std::vector<std::string> arguments{is_collector(node.id) ? "collector" : "node",
                                             "--cluster",
                                             cluster.path,
                                             "--id",
                                             std::to_string(number_of(node.id)),
                                             "--dir",
                                             data_folder_of(cluster, node.id)};
    children.push_back({node, TRY(spawn_self(arguments, log_file_of(cluster, node.id), lifetime))});
  }
  const Uptime deadline = steady_now() + timing::node_start_patience;
  for (const Child& child : children) TRY(wait_for(cluster, child.node, child.process, deadline));
  return {};
}

}  // namespace

std::string private_loopback_host() {
  const std::uint64_t bits = random_seed();
  return fmt::format("127.{}.{}.{}", 1 + bits % 254, (bits >> 16) % 256, 1 + (bits >> 32) % 254);
}

Result<ClusterFile> plan_local_cluster(const fs::path& folder, const LocalPlan& plan) {
  const fs::path path = fs::absolute(folder / "cluster.toml").lexically_normal();
  Result<ClusterFile> found = read_cluster_file(path);
  if (!found && found.error().code != ErrorCode::not_found) return found;
  ClusterFile cluster = found.value_or(
      ClusterFile{.path = path, .id = new_cluster_id(), .certificates = plan.tls ? "certs" : ""});
  const Address first = TRY(parse_address(Address{plan.host, plan.port}.text()));
  const bool moves = found && cluster.nodes.front().address != first;
  if (found && !moves && cluster.nodes.size() >= plan.nodes &&
      cluster.collectors.size() >= plan.collectors)
    return cluster;
  const std::size_t placed = moves ? 0 : cluster.nodes.size();
  while (cluster.nodes.size() < plan.nodes) {
    const std::uint32_t id = raw(next_id_in(cluster.nodes, NodeId{}));
    cluster.nodes.push_back({.id = NodeId{id}, .rack = fmt::format("rack-{}", id % racks)});
  }
  for (NodeEntry& node : std::span(cluster.nodes).subspan(placed)) TRY(place(cluster, node, first));
  const std::size_t collectors_placed = moves ? 0 : cluster.collectors.size();
  while (cluster.collectors.size() < plan.collectors) {
    cluster.collectors.push_back({.id = next_id_in(cluster.collectors, collector_id(0))});
  }
  for (NodeEntry& collector : std::span(cluster.collectors).subspan(collectors_placed)) {
    TRY(place(cluster, collector, first));
  }
  TRY(make_folders(cluster.folder()));
  if (cluster.uses_tls()) TRY(issue_missing_credentials(cluster));
  TRY(write_cluster_file(cluster));
  return cluster;
}

fs::path data_folder_of(const ClusterFile& cluster, NodeId node) {
  return cluster.folder() / name_of(node, '-');
}

fs::path log_file_of(const ClusterFile& cluster, NodeId node) {
  return data_folder_of(cluster, node) += ".log";
}

std::optional<int> local_process_of(const ClusterFile& cluster, NodeId node) {
  return process_using(data_folder_of(cluster, node));
}

Result<std::vector<NodeId>> start_local_nodes(const ClusterFile& cluster, Lifetime lifetime) {
  std::vector<Child> children;
  const Result<> result = start_and_wait(cluster, lifetime, children);
  std::vector<NodeId> started;
  std::vector<int> running;
  for (const Child& child : children) {
    started.push_back(child.node.id);
    if (!result && !child_has_ended(child.process)) running.push_back(child.process);
  }
  if (result) return started;
  end_processes(running, timing::node_stop_patience);
  return fail(result.error());
}

bool is_listening(const Address& address) {
  const Result<SocketAddress> target = address_to_listen_at(address);
  if (!target) return false;
  const Result<Descriptor> socket = begin_connect(*target);
  if (!socket) return false;
  pollfd connected{socket->get(), POLLOUT};
  return ::poll(&connected, 1, 1000) == 1 && finish_connect(*socket, *target);
}

std::size_t stop_local_nodes(const ClusterFile& cluster) {
  std::vector<int> processes;
  for (const NodeEntry& node : cluster.servers()) {
    if (const auto process = local_process_of(cluster, node.id)) processes.push_back(*process);
  }
  allow_many_descriptors();
  end_processes(processes, timing::node_stop_patience);
  return processes.size();
}

}  // namespace freezeframe
