// O9. Decides which branch of a dataset this run may change. It is then a keeper of that branch.
#pragma once

#include <span>

#include "tier/branches.h"
#include "tier/run.h"

namespace freezeframe::tier {

// A keeper's note in its branch. Stored as it is.
struct Keeper {
  Run run;
  bool is_sure = true;  // A run of release 0.8.0 writes its note before it is a keeper.
};

// Every call that gives a Result blocks.
class Tenure {
 public:
  // `group` is the directory's for a run that makes cuts.
  Tenure(std::shared_ptr<ObjectStore> store, Life life, GroupId group, NodeId node, Run run)
      : store_(std::move(store)), life_(life), self_{group, node, run.id}, run_(std::move(run)) {}

  // Takes the newest open branch that has a note of this run, or of one that vouches for it. Call
  // it before each round of changes.
  Result<> renew(std::span<const Voucher> vouchers);
  // For a directory for which nobody vouches. It is no keeper yet if another run has come first.
  // The first branch is taken only if the tier `is_unused`.
  Result<> begin_a_branch(bool is_unused = false);

  std::optional<BranchNumber> branch() const { return branch_; }
  std::optional<std::uint64_t> run_if_keeper() const { return branch_ ? self_.run : std::nullopt; }
  const Branches& branches() const { return branches_; }  // As of the last call.

 private:
  Result<bool> has_note_of(BranchNumber number, const Voucher& voucher) const;
  Result<bool> may_keep(BranchNumber number, std::span<const Voucher> vouchers);
  Result<> write_note(BranchNumber number);

  const std::shared_ptr<ObjectStore> store_;
  const Life life_;
  const Voucher self_;
  const Run run_;
  Branches branches_;
  std::optional<BranchNumber> branch_;
  std::optional<BranchNumber> beginning_;  // Until it is known whose that branch is.
};

}  // namespace freezeframe::tier
