// One group on one node: its store, its replica and its services, and starting them afresh after
// the disk has failed (S2).
#pragma once

#include "group/replica.h"
#include "node/node.h"

namespace freezeframe {

// The group's folder in the node's data directory.
std::string folder_of(GroupId group);

// Tells a reader to ask another replica, so that it need not wait to find out.
void refuse_if_read(const Node::Host& host, Peer from, const Message& message,
                    const ReplicaStatus& status);

class HostedGroup final : private Store::Listener {
 public:
  // Opens the store, which blocks. If that fails, it is tried again later.
  HostedGroup(Node::Host& host, GroupId group, Now now);
  ~HostedGroup() override;

  void on_group_message(Peer from, GroupMessage&& message, Now now);
  void on_message(Peer from, Message&& message, Now now);  // Of the other families.
  void on_disconnect(Peer peer, Now now);
  Uptime on_turn(Now now);

  // For the directory's service, which is a writer and an operator as well.
  void overhear(NodeId from, GroupId group, const GroupMessage& message, Now now);

  ReplicaStatus status(Now now) const;

  // Null while the store is closed.
  protocol::Replica* replica();
  History* history();

 private:
  struct Parts;

  enum class Phase {
    running,
    failed,    // Waiting to try the disk. If it is only full, reads go on meanwhile.
    probing,   // A job is trying it.
    writable,  // The probe succeeded.
    closing,   // The store is gone, but its jobs may still be touching its files.
    closed,
  };

  void on_synced() override {}  // Each job is followed by a turn, which looks at the store.
  void on_failed(const Error& error) override;

  void open(Now now);
  void close();
  void probe(Now now);
  Uptime run_parts(Now now);
  void after(Lane lane, std::function<void()> job, std::function<void()> done);

  Node::Host& host_;
  GroupId group_;
  std::unique_ptr<Parts> parts_;
  Phase phase_ = Phase::closed;
  Error failure_;
  std::optional<Config> retired_by_;  // Set until the files are wiped and the store reopened.
  Uptime probe_at_ = long_ago;
  std::shared_ptr<void> alive_ = std::make_shared<char>();
};

}  // namespace freezeframe
