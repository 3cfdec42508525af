// The list of machines from which `init` makes a cluster file.
#pragma once

#include "runtime/cluster/cluster_file.h"

namespace freezeframe {

// Each line is "HOST[:PORT] [RACK]" and stands for one node; commas or semicolons may separate the
// two, and '#' begins a comment. A host that is listed again without a port takes the next port. A
// node with no rack has its host for one. The lines after "[collectors]" stand for collectors. Each
// id is the first of its kind. `name` is for errors.
Result<std::vector<NodeEntry>> parse_host_list(std::string_view text, std::string_view name,
                                               std::uint16_t default_port);

// Gives the next ids to those of `listed` that the cluster lacks, and updates the racks of the
// rest. A new cluster takes its nodes from each rack in turn, so that its first three, which hold
// the directory, share none if that can be helped.
void add_listed_nodes(ClusterFile& cluster, std::vector<NodeEntry> listed);

// One for every ten groups, once a reader would have to hear over thirty nodes across the network.
// With fewer, or with no machine for each collector, the extra hop costs more than it saves.
std::size_t collectors_advised(const std::vector<NodeEntry>& nodes);

}  // namespace freezeframe
