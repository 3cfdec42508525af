// O9. A copy of a cluster's disks has the original's identity. This decides which of the two is a
// keeper, and so may change their tier.
#pragma once

#include <functional>
#include <map>

#include "base/object_store.h"
#include "tier/keys.h"
#include "tier/timing.h"

namespace freezeframe::tier {

// One process of one node.
struct Run {
  std::string place;  // Its address and its data folder.
  std::uint64_t id = 0;
  std::string host;
};

std::string place_of(const std::string& address, const std::string& folder);

// Runs that this node has heard over the network, and that are therefore of its own cluster.
using Sponsors = std::map<NodeId, std::uint64_t>;

// Stored as it is, for each replica.
struct Keeper {
  Run run;
  bool is_sure = false;                 // Otherwise it waits to see if the last run is still alive.
  std::optional<std::uint64_t> ousted;  // That run began in this place while this one was alive.
  NodeId node{};
};

// Every call that gives a Result blocks.
class Tenure {
 public:
  Tenure(std::shared_ptr<ObjectStore> store, const Home& home, NodeId node, Run run,
         const Timing& timing)
      : store_(std::move(store)), home_(home), node_(node), run_(std::move(run)), timing_(timing) {}

  // Whether it may do without a sponsor, if the tier has no keeper of its node. It is told whether
  // the group has any.
  using MayBegin = std::function<Result<bool>(bool group_has_keepers)>;

  // Release 0.7.0 noted no keepers, but only this host for the node. Call it before `renew`.
  Result<> note_former_host(const std::string& host);

  // Returns whether this run is a keeper now. Call it before each round of changes. A sponsor must
  // be a keeper of this group, or of the `anchor`.
  Result<bool> renew(const Sponsors& sponsors, GroupId anchor, const MayBegin& may_begin,
                     Uptime now);

  std::optional<std::uint64_t> run_if_keeper() const {
    return is_keeper_ ? std::optional(run_.id) : std::nullopt;
  }
  // Why it is none, once that has lasted for longer than a restart explains.
  const std::string& doubt() const { return doubt_; }

  Result<std::optional<Keeper>> keeper_of(GroupId group, NodeId node) const;
  Result<bool> has_keepers(GroupId group) const;
  Result<std::vector<Keeper>> some_keepers() const;  // Of any of the dataset's groups.

 private:
  Result<std::optional<Keeper>> keeper_at(const std::string& key) const;
  Result<bool> decide(const std::optional<Keeper>& last, const Sponsors& sponsors, GroupId anchor,
                      const MayBegin& may_begin, Uptime now);
  Result<bool> is_sponsored(const Sponsors& sponsors, GroupId anchor) const;
  Result<bool> sign(bool is_sure, std::optional<std::uint64_t> ousted = {});

  const std::shared_ptr<ObjectStore> store_;
  const Home home_;
  const NodeId node_;
  const Run run_;
  const Timing timing_;
  bool is_keeper_ = false;
  bool was_ousted_ = false;
  bool has_looked_ = false;
  std::optional<Uptime> signed_at_;
  std::optional<Uptime> in_doubt_since_;
  std::string doubt_;
};

}  // namespace freezeframe::tier
