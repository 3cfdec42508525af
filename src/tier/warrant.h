// O9. Decides whether this directory is of the cluster that keeps a dataset's tier.
#pragma once

#include <map>

#include "tier/keepers.h"
#include "tier/lull.h"

namespace freezeframe::tier {

// What a directory has heard from the nodes of its own cluster.
struct Heard {
  std::map<Life, std::vector<Voucher>> vouchers;  // The latest few, and the latest first.
  std::map<NodeId, std::uint64_t> places;         // Their checksums.
};

class Warrant {
 public:
  Warrant(std::shared_ptr<ObjectStore> store, Life life, const Timing& timing)
      : store_(std::move(store)), life_(life), timing_(timing) {}

  // Blocks. Returns whether it may change the cuts now.
  Result<bool> renew(const Heard& heard, bool is_dropped, Uptime now);
  // Why it may not, once that is more than a restart or a move explains.
  const std::string& doubt() const { return doubt_; }

 private:
  Result<bool> has_the_last_keepers(const Heard& heard, Uptime now);

  const std::shared_ptr<ObjectStore> store_;
  const Life life_;
  const Timing timing_;
  const Keepers keepers_{store_, life_};
  Lull lull_{timing_};
  std::optional<Uptime> in_doubt_since_;
  std::string doubt_;
};

}  // namespace freezeframe::tier
