// A storage node: the replicas that one process hosts, and the routing of messages to them.
#pragma once

#include <map>
#include <random>

#include "base/host.h"
#include "group/canvass.h"
#include "node/boot_memory.h"
#include "node/drained_file.h"
#include "node/former_copies.h"
#include "node/schedule.h"
#include "query/history.h"
#include "tier/host.h"
#include "wire/message.h"

namespace freezeframe {

class Node final : public Machine {
 public:
  // What the groups on a node share.
  struct Host {
    NodeId id;
    Network& network;
    Disk& disk;
    Workers& workers;
    HistoryShape shape;
    std::mt19937_64 random;
    RowKey row_key;
    BootMemory* memory = nullptr;  // Without it, every crash counts as a reboot.
    std::string site;
    tier::Host tier;
    protocol::KnownNodes cluster;
    bool has_directory = false;  // One will tell its replicas of their datasets.
  };

  // Opens the groups on the disk, which blocks. `seed` must differ at each start. Clients can work
  // it out, so `row_key` must not follow from it.
  static Result<std::unique_ptr<Node>> open(NodeId id, Network& network, Disk& disk,
                                            Workers& workers, std::uint64_t seed, RowKey row_key,
                                            Now now, const HistoryShape& shape = {},
                                            BootMemory* memory = nullptr, tier::Host tier = {});
  explicit Node(Host host);
  ~Node() override;

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;

  // The process is about to end. Its replicas stop, so that their peers can vouch for their disks.
  void take_leave(Now now);

  // For metrics and logs.
  std::map<GroupId, ReplicaStatus> status(Now now) const;

  // Of each live group, since this node started.
  std::map<GroupId, LagHistogram> lags() const;

  // The same as `status` but for finished archives that are well, which may be thousands.
  std::map<GroupId, ReplicaStatus> notable_status(Now now) const;

  // It started on an empty disk, and may lack replicas that it will hear of.
  bool awaits_placement(Now now) const;

  // What the process has to say in `status`, apart from any group.
  void set_warnings(std::vector<std::string> warnings) { warnings_ = std::move(warnings); }
  void set_former_folders(std::vector<std::string> names) { former_folders_ = std::move(names); }

  void set_host(std::string host) { facts_.host = std::move(host); }
  void set_site(std::string site) { host_.site = std::move(site); }
  void set_cluster(Nodes nodes) { host_.cluster.all = std::move(nodes); }
  void expect_directory() { host_.has_directory = true; }
  void set_machine(std::string kernel, std::string network);
  void set_free_bytes(std::uint64_t bytes) { facts_.free_bytes = bytes; }

  // Of the whole cluster, as the directory last told this node.
  const std::vector<CrowdedGroups>& crowded_groups() const { return crowded_; }
  const std::optional<Survival>& survival() const { return survival_; }

  // Null if the group is not hosted here.
  HostedGroup* find(GroupId group);

 private:
  void on_group_message(Peer from, Message&& whole, Now now);
  void add_missing(std::map<GroupId, ReplicaStatus>& statuses, std::size_t count_max) const;
  void send_status(Peer to, GroupId group, Nonce canvass, bool with_moves, Duration lag_over,
                   Now now);
  void on_placement(Peer from, AskStatus&& told);
  void host(GroupId group, bool dropped, Now now);
  void look_for_congestion(HostedGroup& hosted, Peer from, const Append& append, Now now);

  Host host_;
  Nonce process_{};
  DrainedFile drained_{host_.disk, host_.workers};
  Schedule::Groups groups_;
  Schedule schedule_{groups_};
  FormerCopies former_copies_{host_.disk, host_.workers, host_.network, host_.shape};
  std::vector<AskStatus::Placed> placed_;
  Uptime placement_due_ = long_ago;
  std::vector<CrowdedGroups> crowded_;
  std::optional<Survival> survival_;
  NodeFacts facts_;
  bool was_emptied_ = false;  // The directory last said that it should have no replica.
  std::vector<std::string> warnings_;
  std::vector<std::string> former_folders_;
};

}  // namespace freezeframe
