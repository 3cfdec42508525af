// O9. A copy of a cluster's disks has the original's identity. So the tier notes which run of each
// replica may change it: its keeper.
#pragma once

#include <optional>
#include <span>

#include "base/object_store.h"
#include "tier/keys.h"
#include "wire/tier_facts.h"

namespace freezeframe::tier {

// One process of one node.
struct Run {
  std::string place;  // Its address and its data folder.
  std::uint64_t id = 0;
  // When the file system made that folder's mark. A move keeps this, and a copy's is later.
  Instant folder_born = beginning_of_time;

  std::uint64_t place_checksum() const;
};

// Stored as it is.
struct Keeper {
  Run run;
  bool is_sure = false;                 // Otherwise it waits to see if the last run is still alive.
  std::optional<std::uint64_t> ousted;  // That run began in this place while this one was alive.
  NodeId node{};

  // It only stands for a run of release 0.7.0, which noted none.
  bool is_presumed() const { return run.id == 0; }
};

// Those of one dataset. Every call that gives a Result blocks.
class Keepers {
 public:
  Keepers(std::shared_ptr<ObjectStore> store, Life life) : store_(std::move(store)), life_(life) {}

  Result<std::optional<Keeper>> of(GroupId group, NodeId node) const;
  Result<std::vector<Keeper>> some() const;
  Result<bool> bear_out_any(std::span<const Voucher> vouchers) const;

  // What a node tells the operator, if it may not change the tier for that reason.
  std::string doubt(std::string_view reason) const;

 private:
  Result<std::optional<Keeper>> at(const std::string& key) const;

  const std::shared_ptr<ObjectStore> store_;
  const Life life_;
};

}  // namespace freezeframe::tier
