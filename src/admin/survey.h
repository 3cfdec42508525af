// Everything that can be learned about a cluster's health at one moment.
#pragma once

#include "admin/admin.h"

namespace freezeframe {

struct Survey {
  struct Machine {
    std::string host;
    std::string address;
    std::string rack;
    bool running = false;
    std::optional<int> pid;
    std::string version;  // Empty if it does not answer.
    std::vector<std::string> warnings;
    std::optional<NodeFacts> facts;
    bool struck = false;
  };

  CatalogPtr catalog;
  bool has_writer = false;  // Otherwise the catalogue may be old, or list only the directory.
  std::map<NodeId, Machine> nodes;
  ClusterStatus status;  // Has each group of the catalogue.
  std::vector<GatewayReport> reports;
  Instant taken_at;
  std::map<NodeId, Machine> collectors;
  // No node that answers knows where the directory is, so its roster lists all that are silent.
  bool directory_is_unheard = false;
};

// As the node itself says, if it is among the `answers` about the directory; or else as it is
// listed.
std::string host_of(const NodeEntry& node, const GroupStatus& answers);

// Of the program that answered.
std::string version_of(const ReplicaStatus& status);

// A group can finish a replacement while the directory is down. Puts the rosters that the replicas
// have committed into the catalogue, and gives those groups' replicas, which must be asked again.
std::map<GroupId, Nodes> follow_replacements(Survey& survey);

// Works while the directory is down. Fails only if no node at all answers.
Result<Survey> take_survey(Admin& admin);

}  // namespace freezeframe
