#include "tier/tenure.h"

#include <algorithm>
#include <set>

#include "base/codec.h"

namespace freezeframe::tier {

std::string place_of(const std::string& address, const std::string& folder) {
  return fmt::format("{} in {}", address, folder);
}

// One that is damaged is as good as none.
Result<std::optional<Keeper>> Tenure::keeper_at(const std::string& key) const {
  const Result<Bytes> bytes = store_->get(key, {});
  if (!bytes) {
    const ErrorCode code = bytes.error().code;
    if (code != ErrorCode::not_found && code != ErrorCode::damaged) return fail(bytes.error());
    return std::nullopt;
  }
  const Result<ByteSpan> payload = storage::unwrap(*bytes);
  if (!payload) return std::nullopt;
  return TRY(deserialize<Keeper>(*payload));
}

Result<std::optional<Keeper>> Tenure::keeper_of(GroupId group, NodeId node) const {
  return keeper_at(Home{home_.life, group}.keeper(node));
}

Result<std::vector<Keeper>> Tenure::some_keepers() const {
  constexpr std::size_t count = 12;
  const std::vector<std::string> keys = TRY(store_->list(keepers_of(home_.life), "", count));
  std::vector<Keeper> keepers;
  for (const std::string& key : keys) {
    if (std::optional<Keeper> keeper = TRY(keeper_at(key))) keepers.push_back(std::move(*keeper));
  }
  return keepers;
}

Result<bool> Tenure::has_keepers(GroupId group) const {
  return !TRY(store_->list(Home{home_.life, group}.keepers(), "", 1)).empty();
}

// A sponsor may be the keeper of another store, such as an empty mount point.
Result<bool> Tenure::is_sponsored(const Sponsors& sponsors, GroupId anchor) const {
  for (const GroupId group : std::set{anchor, home_.group}) {
    const Home home{home_.life, group};
    const std::vector<std::string> keys = TRY(store_->list(home.keepers(), "", SIZE_MAX));
    for (const auto& [node, run] : sponsors) {
      if (!std::ranges::binary_search(keys, home.keeper(node))) continue;
      const std::optional<Keeper> keeper = TRY(keeper_of(group, node));
      if (keeper && keeper->is_sure && keeper->run.id == run) return true;
    }
  }
  return false;
}

Result<bool> Tenure::sign(bool is_sure, std::optional<std::uint64_t> ousted) {
  signed_at_.reset();
  TRY(store_->replace(home_.keeper(node_),
                      storage::wrap(serialize(Keeper{run_, is_sure, ousted, node_}))));
  return is_sure;
}

// If a keeper has gone since this run last looked, that is an operator's word.
Result<> Tenure::note_former_host(const std::string& host) {
  if (!has_looked_ && host != run_.host)
    TRY(store_->create(home_.keeper(node_), storage::wrap(serialize(Keeper{{host}}))));
  return {};
}

Result<bool> Tenure::decide(const std::optional<Keeper>& last, const Sponsors& sponsors,
                            GroupId anchor, const MayBegin& may_begin, Uptime now) {
  if (!last) {
    was_ousted_ = false;
    const bool may_sign = is_keeper_ || TRY(is_sponsored(sponsors, anchor)) ||
                          TRY(may_begin(TRY(has_keepers(home_.group))));
    return may_sign ? sign(true) : false;
  }
  const bool is_own = last->run.id == run_.id;
  const bool is_here =
      last->run.place == run_.place || (!last->is_sure && last->run.place == run_.host);
  if (is_own && last->is_sure) return true;
  was_ousted_ = was_ousted_ || last->ousted == run_.id;
  if (was_ousted_) return false;
  // Only a sponsor or an operator gives it to another place.
  if (is_keeper_) return is_here ? sign(true, last->run.id) : false;
  if (TRY(is_sponsored(sponsors, anchor))) return sign(true);
  if (!is_own) return is_here ? sign(false) : false;
  signed_at_ = signed_at_.value_or(now);
  return now >= *signed_at_ + timing_.stagger() ? sign(true) : false;
}

Result<bool> Tenure::renew(const Sponsors& sponsors, GroupId anchor, const MayBegin& may_begin,
                           Uptime now) {
  const std::optional<Keeper> last = TRY(keeper_of(home_.group, node_));
  is_keeper_ = TRY(decide(last, sponsors, anchor, may_begin, now));
  has_looked_ = true;
  in_doubt_since_ = is_keeper_ ? std::nullopt : std::optional(in_doubt_since_.value_or(now));
  doubt_.clear();
  if (is_keeper_ || now < in_doubt_since_.value_or(now) + 3 * timing_.stagger()) return is_keeper_;
  doubt_ = fmt::format(
      "this node may be a copy, since {}. So it stores and deletes nothing there. Give a copy "
      "another tier. If the cluster has only moved, and no other will run, delete {} in the tier",
      last ? fmt::format("another has used it as node {}, at {}", raw(node_), last->run.place)
           : "it hears none of the nodes that use it",
      keepers_of(home_.life));
  return false;
}

}  // namespace freezeframe::tier
