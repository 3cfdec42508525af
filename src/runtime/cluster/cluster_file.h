// The cluster file: which nodes there are, and how to reach them. docs/deploy.md has its format.
#pragma once

#include <filesystem>
#include <vector>

#include "freezeframe/ids.h"
#include "runtime/network/address.h"
#include "wire/collector_id.h"

namespace freezeframe {

struct NodeEntry {
  NodeId id{};
  Address address;
  std::string rack;
  bool struck = false;  // An operator vouches that the node is gone, so no canvass waits for it.
  bool operator==(const NodeEntry&) const = default;
};

struct ClusterFile {
  std::filesystem::path path;        // Absolute.
  std::string id;                    // Processes of different clusters refuse each other.
  std::vector<NodeEntry> nodes;      // By id.
  std::string certificates;          // A folder, relative to the file's. If set, mutual TLS is on.
  std::vector<std::string> revoked;  // Serial numbers, or names, that are no longer accepted.
  // Allows listening beyond loopback without TLS, which saves certificates, 0.15 ms and the 15%
  // that TLS adds to CPU (journal/waiting-and-sending.md). Off, since whoever connects may then do
  // anything. Turn it on only on a network that nobody else can reach.
  bool insecure = false;

  std::vector<NodeEntry> collectors;  // By id. Each has its `collector_id`.

  // A node or a collector.
  const NodeEntry* find(NodeId node) const;
  std::vector<NodeEntry> servers() const;  // The nodes, and then the collectors.
  bool uses_tls() const { return !certificates.empty(); }
  std::filesystem::path folder() const { return path.parent_path(); }
};

// "node 7" or "collector 2"; with a dash, it names a certificate or a folder.
std::string name_of(NodeId server, char separator = ' ');

inline NodeId next_id_in(const std::vector<NodeEntry>& servers, NodeId first) {
  return servers.empty() ? first : NodeId{raw(servers.back().id) + 1};
}

// An error names the file, the line and the cause.
Result<ClusterFile> read_cluster_file(const std::filesystem::path& path);
Result<ClusterFile> parse_cluster_file(std::string_view text, const std::filesystem::path& path);

// Replaces the file at `cluster.path` in one step, so running processes never see half of it.
Result<> write_cluster_file(const ClusterFile& cluster);

std::string new_cluster_id();

}  // namespace freezeframe
