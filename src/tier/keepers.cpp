#include "tier/keepers.h"

#include "base/codec.h"

namespace freezeframe::tier {

std::uint64_t Run::place_checksum() const { return checksum(serialize(place)); }

// One that is damaged is as good as none.
Result<std::optional<Keeper>> Keepers::at(const std::string& key) const {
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

Result<std::optional<Keeper>> Keepers::of(GroupId group, NodeId node) const {
  return at(Home{life_, group}.keeper(node));
}

Result<std::vector<Keeper>> Keepers::some() const {
  constexpr std::size_t count = 64;
  const std::vector<std::string> keys = TRY(store_->list(keepers_of(life_), "", count));
  std::vector<Keeper> keepers;
  for (const std::string& key : keys) {
    if (std::optional<Keeper> keeper = TRY(at(key))) keepers.push_back(std::move(*keeper));
  }
  return keepers;
}

// A run may be the keeper of another store, such as an empty mount point.
Result<bool> Keepers::bear_out_any(std::span<const Voucher> vouchers) const {
  for (const Voucher& voucher : vouchers) {
    if (!voucher.run) return true;
    const std::optional<Keeper> keeper = TRY(of(voucher.group, voucher.node));
    if (keeper && keeper->is_sure && keeper->run.id == voucher.run) return true;
  }
  return false;
}

std::string Keepers::doubt(std::string_view reason) const {
  return fmt::format(
      "this node may be a copy, since {}. So it stores and deletes nothing there. Give a copy "
      "another tier. If the cluster has only moved, and no other will run, delete {} in the tier",
      reason, keepers_of(life_));
}

}  // namespace freezeframe::tier
