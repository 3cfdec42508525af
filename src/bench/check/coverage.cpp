#include "bench/check/coverage.h"

namespace freezeframe::bench {
namespace {

constexpr unsigned majority = replicas_read_back / 2 + 1;

}  // namespace

void Coverage::settle(const Slot& slot, Outcome outcome, Elapsed now) {
  Tally& tally = open_.at(slot);
  if (outcome == Outcome::given && ++tally.given == majority) tally.given_at = now;
  if (outcome == Outcome::not_asked) tally.not_asked = true;
  if (++tally.settled < replicas_read_back) return;
  count(slot, tally, missed_);
  open_.erase(slot);
}

std::optional<Elapsed> Coverage::oldest() const {
  if (open_.empty()) return {};
  return open_.begin()->first.from;
}

MissedReadBacks Coverage::missed() const {
  MissedReadBacks missed = missed_;
  for (const auto& [slot, tally] : open_) count(slot, tally, missed);
  return missed;
}

void Coverage::count(const Slot& slot, const Tally& tally, MissedReadBacks& missed) const {
  const unsigned lacking = replicas_read_back - tally.given;
  if (tally.given < majority || tally.not_asked) {
    missed.unchecked += lacking;
  } else {
    (struck_.contains(slot.group) ? missed.in_struck_groups : missed.in_calm_groups) += lacking;
  }
}

}  // namespace freezeframe::bench
