#include "tier/tenure.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"

namespace freezeframe::tier {

// A voucher's word is not enough, since it may be a keeper of another store, such as an empty mount
// point. A note that is damaged is as good as none.
Result<bool> Tenure::has_note_of(BranchNumber number, const Voucher& voucher) const {
  const Result<Bytes> bytes =
      store_->get(Home{life_, voucher.group, number}.keeper(voucher.node), {});
  if (!bytes) {
    const ErrorCode code = bytes.error().code;
    if (code != ErrorCode::not_found && code != ErrorCode::damaged) return fail(bytes.error());
    return false;
  }
  const Result<ByteSpan> payload = storage::unwrap(*bytes);
  if (!payload) return false;
  const Keeper keeper = TRY(deserialize<Keeper>(*payload));
  return keeper.is_sure && keeper.run.id == voucher.run;
}

Result<> Tenure::write_note(BranchNumber number) {
  return store_->replace(Home{life_, self_.group, number}.keeper(self_.node),
                         storage::wrap(serialize(Keeper{run_})));
}

Result<bool> Tenure::may_keep(BranchNumber number, std::span<const Voucher> vouchers) {
  if (TRY(has_note_of(number, self_))) return true;
  for (const Voucher& voucher : vouchers) {
    if (!TRY(has_note_of(number, voucher))) continue;
    TRY(write_note(number));
    return true;
  }
  return false;
}

Result<> Tenure::renew(std::span<const Voucher> vouchers) {
  branches_ = TRY(list_branches(*store_, life_));
  // With its mark lost, the other branches would delete what this one keeps.
  if (branch_ && !branches_.contains(*branch_) && TRY(has_note_of(*branch_, self_))) {
    TRY(mark_branch(*store_, {life_, *branch_}, BranchState::open));
    branches_[*branch_] = BranchState::open;
  }
  for (const auto& [number, state] : boost::adaptors::reverse(branches_)) {
    if (state != BranchState::open || !TRY(may_keep(number, vouchers))) continue;
    branch_ = number;
    beginning_.reset();
    return {};
  }
  branch_.reset();
  return {};
}

Result<> Tenure::begin_a_branch(bool is_unused) {
  CHECK(!branch_, "O9: a keeper begins no branch");
  if (!beginning_) {
    const BranchNumber last = TRY(search_for_branches(*store_, life_)).rbegin()->first;
    beginning_ = is_unused ? first_branch : BranchNumber{raw(last) + 1};
  }
  if (TRY(begin_branch(*store_, {life_, *beginning_}, run_.id))) {
    if (*beginning_ != first_branch) RARE_PATH("tier: a branch begins");
    TRY(write_note(*beginning_));
  }
  beginning_.reset();
  return renew({});
}

}  // namespace freezeframe::tier
