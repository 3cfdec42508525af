#include "tier/tenure.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace freezeframe::tier {

Result<bool> Tenure::sign(bool is_sure, std::optional<std::uint64_t> ousted) {
  signed_at_.reset();
  TRY(store_->replace(home_.keeper(node_),
                      storage::wrap(serialize(Keeper{run_, is_sure, ousted, node_}))));
  return is_sure;
}

// For a node that the tier does not know. A group's first keeper may have left it before it had
// vouched for anybody.
Result<bool> Tenure::is_unclaimed(const Facts& facts) const {
  if (facts.manifest.claims.empty()) return TRY(keepers_.some()).empty();
  if (TRY(store_->list(home_.keepers(), "", 2)).size() > 1) return false;
  for (const NodeId node : facts.replicas) {
    if (TRY(keepers_.of(home_.group, node))) return false;
  }
  return !facts.replicas.empty();
}

// Nobody vouches for it, and it is not where the last keeper ran.
Result<bool> Tenure::succeed(std::optional<Keeper> last, const Facts& facts) {
  const Manifest& manifest = facts.manifest;
  const Cuts cuts = TRY(cuts_if_any(store_, home_.life));
  if (!last && manifest.claims.empty() && !cuts.latest && cuts.earlier.empty()) return sign(true);
  Instant reach = cuts.latest ? cuts.latest->at : beginning_of_time;
  if (!manifest.snapshots.empty()) reach = std::max(reach, manifest.snapshots.back().through);
  lull_.see(reach, facts.now);

  // Release 0.7.0 noted no keepers, but its folders are older than what they stored. The note is
  // made for it only where an operator may need one to delete.
  const Manifest::Claim* claim = manifest.claim_of(node_);
  if (!last && claim != nullptr && !was_cleared_ && reach > beginning_of_time) {
    last = {.run{.place = claim->host, .folder_born = reach + cuts.lateness}, .node = node_};
    if (lull_.has_seen_use() || run_.folder_born > last->run.folder_born) {
      TRY(store_->create(home_.keeper(node_), storage::wrap(serialize(*last))));
      had_a_note_ = true;
    }
  }
  // An image of the disks is as old as they are, so age counts only until a keeper is noted.
  bool may_be_the_original = !last && TRY(is_unclaimed(facts));
  if (last && last->is_presumed() && run_.folder_born <= last->run.folder_born)
    may_be_the_original = std::ranges::all_of(TRY(keepers_.some()), &Keeper::is_presumed);
  only_waits_ = may_be_the_original && !lull_.has_seen_use();
  return may_be_the_original && lull_.has_lasted() ? sign(true) : false;
}

Result<bool> Tenure::decide(const std::optional<Keeper>& last, const Facts& facts) {
  const bool is_own = last && last->run.id == run_.id;
  const bool is_here = last && last->run.place == run_.place;
  if (is_own && last->is_sure) return true;
  was_ousted_ = last && (was_ousted_ || last->ousted == run_.id);
  if (was_ousted_) return false;
  if (is_keeper_ && !last) return sign(true);
  if (is_keeper_) return is_here ? sign(true, last->run.id) : false;
  if (TRY(keepers_.bear_out_any(facts.vouchers))) return sign(true);
  if (!is_here) return succeed(last, facts);
  if (!is_own) return sign(false);
  signed_at_ = signed_at_.value_or(facts.now);
  return facts.now >= *signed_at_ + timing_.stagger() ? sign(true) : false;
}

Result<bool> Tenure::renew(const Facts& facts) {
  const std::optional<Keeper> last = TRY(keepers_.of(home_.group, node_));
  if (std::exchange(had_a_note_, last.has_value()) && !last) {
    was_cleared_ = true;
    lull_.forget_use();
  }
  only_waits_ = false;
  is_keeper_ = TRY(decide(last, facts));
  const Uptime since = in_doubt_since_.value_or(facts.now);
  in_doubt_since_ = is_keeper_ ? std::nullopt : std::optional(since);
  doubt_.clear();
  if (is_keeper_ || only_waits_ || facts.now < since + timing_.doubt_after()) return is_keeper_;
  doubt_ = keepers_.doubt(
      last ? fmt::format("another has used it as node {}, at {}", raw(node_), last->run.place)
           : "it hears none of the nodes that use it");
  return false;
}

}  // namespace freezeframe::tier
