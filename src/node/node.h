// A storage node: the replicas that one process hosts, and the routing of messages to them.
#pragma once

#include <map>
#include <random>

#include "base/host.h"
#include "node/schedule.h"
#include "query/history.h"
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
  };

  // Opens the groups on the disk, which blocks. `seed` must differ at each start. Clients can work
  // it out, so `row_key` must not follow from it.
  static Result<std::unique_ptr<Node>> open(NodeId id, Network& network, Disk& disk,
                                            Workers& workers, std::uint64_t seed, RowKey row_key,
                                            Now now, const HistoryShape& shape = {});
  explicit Node(Host host);
  ~Node() override;

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;
  bool on_live_path() const override;

  // For metrics and logs.
  std::map<GroupId, ReplicaStatus> status(Now now) const;

  // The same but for finished archives that are well, which may be thousands.
  std::map<GroupId, ReplicaStatus> notable_status(Now now) const;

  // What the process has to say in `status`, apart from any group.
  void set_warnings(std::vector<std::string> warnings) { warnings_ = std::move(warnings); }

  // Null if the group is not hosted here.
  HostedGroup* find(GroupId group);

 private:
  void on_group_message(Peer from, GroupId group, GroupMessage&& message, Now now);
  void host(GroupId group, bool dropped, Now now);
  void look_for_congestion(HostedGroup& hosted, Peer from, const Append& append, Now now);

  Host host_;
  Schedule::Groups groups_;
  Schedule schedule_{groups_};
  std::vector<std::string> warnings_;
};

}  // namespace freezeframe
