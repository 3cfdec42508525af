// What a node gives to all its groups' tiers.
#pragma once

#include "base/object_store.h"
#include "tier/chunk_cache.h"
#include "tier/run.h"
#include "tier/timing.h"

namespace freezeframe::tier {

struct Host {
  OpenStore open;
  std::string name;  // Of the machine.
  Timing timing;
  Run run;
  std::shared_ptr<ChunkCache> cache = std::make_shared<ChunkCache>();
};

// One replica's place on that node. With no host, it ignores any tier.
struct Seat {
  const Host* host = nullptr;
  NodeId node{};
};

}  // namespace freezeframe::tier
