// The directory, as a node hosts it beside its replica of `directory_group`.
#pragma once

#include <memory>

#include "base/host.h"
#include "group/standing.h"
#include "log/store.h"
#include "wire/message.h"

namespace freezeframe {

namespace directory {
class EntryLog;
}

// Every replica serves the entries that it has delivered. One of them is also the writer: it owns
// the group's one slot, orders changes, and keeps the other groups as the catalogue says.
class DirectoryService {
 public:
  struct Host {
    NodeId node{};
    Network& network;
    Standing& replica;
    Store& store;
    Disk& disk;
    std::string folder;  // The replica's. The snapshot in it is opened at once, which blocks.
    Workers& workers;
    // Of the store's log. The sizes of pages and pieces, and the log between snapshots, follow it.
    std::size_t segment_bytes = 0;
    std::uint64_t seed = 0;
  };

  explicit DirectoryService(const Host& host);
  ~DirectoryService();

  void on_message(Peer from, DirectoryMessage&& message, Now now);

  // Give it, as well as the replica, each group message that a node sends to `directory_group`,
  // and each ReplicaStatus, whatever its group and whether or not that group is hosted here.
  void on_group_message(NodeId from, GroupId group, const GroupMessage& message, Now now);

  void on_disconnect(Peer peer, Now now);
  Uptime on_turn(Now now);

  // The entries that this replica knows to be delivered.
  directory::EntryLog& log();
  bool has_had_a_tier() const;

  // By delivered entries alone. It is up to date in all that concerns triggers.
  CatalogPtr settled_catalog() const;

  bool is_writer(Now now) const;

  // I9. The nodes that the group is on or is moving to. Empty if it has ever been forced, or unless
  // this replica is the writer in its current term.
  Nodes nodes_unless_forced(GroupId group) const;

  // S7. Adds what this replica has seen of the group as the writer.
  void add_sighting(GroupId group, CanvassAnswer& answer) const;

  // What the writer keeps failing to do, for `status`.
  std::vector<std::string> troubles(Now now) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace freezeframe
