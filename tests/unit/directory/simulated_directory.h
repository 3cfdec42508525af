// Real nodes with a directory, and clients of it, in the simulator's world.
#pragma once

#include "directory/directory_client.h"
#include "directory/health.h"
#include "history/shape.h"
#include "world/fabric.h"

namespace freezeframe::directory {

class SimulatedDirectory {
 public:
  // Starts the nodes, and makes the directory and `live`. Node N is in rack N % 3.
  SimulatedDirectory(std::uint64_t seed, std::uint32_t groups, std::uint32_t spares,
                     const HistoryShape& shape = {});

  sim::World& world() { return world_; }
  sim::Fabric& fabric() { return fabric_; }
  sim::Process& node(NodeId id) { return processes_.at(raw(id)); }
  sim::Process& node(std::uint32_t id) { return node(NodeId{id}); }
  ReplicaStatus status(NodeId node, GroupId group);

  // Each replica's status and each roster in the catalogue, for the report of a failure.
  std::string describe();

  // As the commands that make a group do: it takes no time until a client has shown its own.
  void show_clock_to(GroupId group);

  sim::Process& add_client();
  static DirectoryClient& client_in(sim::Process& process);

  // These run the world until the answer comes. A fetch uses a new client, with no catalogue.
  Result<> change(const Change& change);
  CatalogPtr fetch(Duration wait = patience);
  bool run_until_catalog(const std::function<bool(const Catalog&)>& done);

  static constexpr Duration patience = 20s;

 private:
  bool run_client(sim::Process& process, const std::function<void()>& start, Duration wait);

  sim::World world_;
  sim::Fabric fabric_{world_};
  std::vector<NodeId> ids_;
  std::deque<sim::Process> processes_;  // The nodes first.
  sim::Process* operator_ = nullptr;
};

}  // namespace freezeframe::directory
