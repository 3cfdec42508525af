// O9. Decides whether this run of a replica is a keeper.
#pragma once

#include "tier/keepers.h"
#include "tier/lull.h"

namespace freezeframe::tier {

class Tenure {
 public:
  Tenure(const std::shared_ptr<ObjectStore>& store, const Home& home, NodeId node, Run run,
         const Timing& timing)
      : store_(store), home_(home), node_(node), run_(std::move(run)), timing_(timing) {}

  // What a round knows.
  struct Facts {
    const Manifest& manifest;
    const Nodes& replicas;
    std::span<const Voucher> vouchers;
    Uptime now;
  };

  // Blocks. Returns whether this run is a keeper now. Call it before each round of changes.
  Result<bool> renew(const Facts& facts);

  std::optional<std::uint64_t> run_if_keeper() const {
    return is_keeper_ ? std::optional(run_.id) : std::nullopt;
  }
  // Why it is none, once that is more than a restart or a move explains.
  const std::string& doubt() const { return doubt_; }

 private:
  Result<bool> decide(const std::optional<Keeper>& last, const Facts& facts);
  Result<bool> succeed(std::optional<Keeper> last, const Facts& facts);
  Result<bool> is_unclaimed(const Facts& facts) const;
  Result<bool> sign(bool is_sure, std::optional<std::uint64_t> ousted = {});

  const std::shared_ptr<ObjectStore> store_;
  const Home home_;
  const NodeId node_;
  const Run run_;
  const Timing timing_;
  const Keepers keepers_{store_, home_.life};
  Lull lull_{timing_};
  bool is_keeper_ = false;
  bool was_ousted_ = false;
  bool had_a_note_ = false;
  bool was_cleared_ = false;  // An operator has deleted that note.
  bool only_waits_ = false;   // For a lull, of which it has seen no break.
  std::optional<Uptime> signed_at_;
  std::optional<Uptime> in_doubt_since_;
  std::string doubt_;
};

}  // namespace freezeframe::tier
