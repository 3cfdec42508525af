// The directory's work on one dataset's tier: it finds or begins its cluster's branch (O9), makes
// that branch's cuts, and purges the branches that are given up.
#pragma once

#include "tier/cutter.h"
#include "tier/tenure.h"

namespace freezeframe::tier {

// What a directory has heard from its own cluster about one dataset.
struct Heard {
  std::vector<Voucher> vouchers;
  // When a replica last said that it is a keeper, and that it has reached the tier but is none.
  Uptime keeper_at = long_ago;
  Uptime seeker_at = long_ago;
  Uptime earlier_release_at = long_ago;  // A seeker's group may have a replica of release 0.8.0.
};

class DatasetTier {
 public:
  DatasetTier(const std::shared_ptr<ObjectStore>& store, Life life, NodeId node, Run run,
              const Timing& timing)
      : store_(store),
        life_(life),
        timing_(timing),
        tenure_(store, life, directory_group, node, std::move(run)) {}

  // Blocks. `recovery` is the directory's latest forced one.
  Result<> run(const DatasetEntries& dataset, const Heard& heard, Now now, Term recovery = {});

  std::optional<BranchNumber> branch() const { return tenure_.branch(); }
  // Those that no operator has decided between. Zero if there is nothing to decide.
  std::size_t unconfirmed_branches() const { return unconfirmed_; }
  // What the operator must do about them.
  std::string ask_for_confirmation(const DatasetHead& head) const;
  // Why a cut cannot be made or restored, though `run` has not failed.
  std::string trouble() const;
  // It has begun to delete, and should be run again at once.
  bool is_purging() const;

 private:
  Cutter& cutter_of(BranchNumber number);
  Result<bool> is_unused(const DatasetHead& head) const;
  Result<> seek_a_branch(const DatasetHead& head, const Heard& heard, Uptime now);
  Result<> tend_dropped(const DatasetEntries& dataset, Now now, Term recovery);
  Result<> purge_given_up(const DatasetHead& head, Now now);

  const std::shared_ptr<ObjectStore> store_;
  const Life life_;
  const Timing timing_;
  Tenure tenure_;
  std::map<BranchNumber, Cutter> cutters_;
  std::optional<Uptime> seeking_since_;  // It has heard seekers and no keeper from then on.
  std::optional<Uptime> unvouched_since_;
  std::size_t unconfirmed_ = 0;
  std::string doubt_;
};

}  // namespace freezeframe::tier
