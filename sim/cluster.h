// Real nodes in a simulated world, wired to the checks. Seeded runs and stories both drive one.
#pragma once

#include "actors/administrator.h"
#include "check/store_checker.h"
#include "check/tier_checker.h"
#include "group/replica.h"
#include "tier/host.h"
#include "world/fabric.h"

namespace freezeframe::sim {

class Cluster {
 public:
  struct Plan {
    std::uint32_t nodes = 3;
    std::uint32_t groups = 1;  // Group g starts on nodes g to g + 2.
    std::uint32_t collectors = 0;
    bool directory = false;  // Start only the directory's group, which then makes the others.
    Settings settings;
    std::optional<Duration> class_lateness;  // With one, the last group is a class of its own.
    HistoryShape shape;
    std::uint64_t spot_check_odds = 16;  // For each turn of a replica.
  };

  // A clock with a greater error is wrong.
  static constexpr Duration skew_max = 20ms;

  // Starts the nodes and creates the groups.
  Cluster(World& world, const Plan& plan);

  World& world() { return world_; }
  Fabric& fabric() { return fabric_; }
  Bucket& bucket() { return bucket_; }
  TierChecker& tier_checker() { return tier_checker_; }
  bool has_tier() const { return has_tier_; }
  Truth& truth() { return truth_; }
  StoreChecker& store_checker() { return store_checker_; }
  std::map<GroupId, GroupChecker>& checkers() { return checkers_; }
  GroupChecker& checker(GroupId group) { return checkers_.at(group); }

  Duration longest_lateness() const;
  Duration shortest_lateness() const;

  std::vector<Process*>& nodes() { return nodes_; }
  std::vector<Process*>& clients() { return clients_; }  // With the collectors.
  const Nodes& collectors() const { return collectors_; }
  std::vector<Process*> processes() const;  // Nodes and clients.
  Process& operator_process() { return *operator_; }
  Process& node(NodeId id) { return *nodes_.at(raw(id)); }
  Process& add_client(const std::string& name, Process::Program program);

  // Of one replica. Nothing if its node is down or has no such replica.
  std::optional<ReplicaStatus> status(NodeId node, GroupId group);
  std::optional<StoreChecker::Subject> answering(NodeId node, GroupId group);

  // Whether the node answers for every group that counts on it, and has fetched their history.
  bool caught_up(NodeId node);
  bool has_history(NodeId node, GroupId group);

  // It has the group's latest settings, and lacks nothing of their holds.
  bool keeps_holds(NodeId node, GroupId group);

  // Of one live group's three, while none of its replicas kept its time.
  std::size_t most_wrong_clocks_at_a_start() const { return most_wrong_at_a_start_; }

  // The operator asks for the group's status, and so shows it a right clock, until it is done.
  void watch_status(GroupId group, std::function<bool()> done);
  void ask_status(GroupId group);  // Once.

  // A condition to wait for: the replica has given every record that is stable now.
  std::function<bool()> audit(NodeId node, GroupId group);

  // As the directory has it do, the node fetches no history for so long.
  void put_off_history(NodeId node, Duration time);

  // The disk no longer owes what it held.
  void excuse_disk(NodeId node);

  // Asks for a change until a committed config shows it.
  void amend(GroupId group, const Amend& amend, std::function<bool(const Config&)> done);
  void change_settings(GroupId group, Settings settings);  // It raises their version.
  void replace(GroupId group, NodeId leaving, NodeId joining, bool at_once = false);
  void cancel(GroupId group, NodeId joining);
  bool has_directory() const { return checkers_.contains(directory_group); }
  bool trusts_disks() const { return trusts_disks_; }  // S6. So none may go back to an old copy.
  // Whether it has cancelled that node's joining since the last call.
  bool take_cancellation(NodeId joining) { return cancelled_.erase(joining) > 0; }
  bool amending() { return !administrator().idle(); }

  // Each replica's status, for the report of a failure.
  std::string survey();

 private:
  struct Hosted {
    const protocol::Replica* replica = nullptr;
    History* history = nullptr;
  };

  void add_node(NodeId id, const HistoryShape& shape);
  tier::Host tier_host_of(Process& node);
  void keep_making_cuts();
  void create(GroupId group, const Config& first);
  void ask(Administrator::Request request);
  Administrator& administrator() { return static_cast<Administrator&>(*operator_->machine()); }
  std::optional<Hosted> hosted(NodeId node, GroupId group);
  void check_turn_of(NodeId node);
  void note_clocks_at_start(GroupId group);

  World& world_;
  Fabric fabric_;
  Truth truth_;
  StoreChecker store_checker_;
  Bucket bucket_{world_.random()};
  TierChecker tier_checker_{world_, bucket_, truth_};
  bool has_tier_ = false;
  bool trusts_disks_ = false;
  std::map<GroupId, GroupChecker> checkers_;
  std::uint64_t spot_check_odds_;
  std::deque<Process> processes_;
  Nodes node_ids_;
  std::vector<Process*> nodes_;
  std::vector<Process*> clients_;
  Nodes collectors_;
  Process* operator_ = nullptr;
  std::map<GroupId, std::set<NodeId>> wrong_at_start_;
  std::size_t most_wrong_at_a_start_ = 0;
  std::set<NodeId> cancelled_;
};

}  // namespace freezeframe::sim
