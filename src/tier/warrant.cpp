#include "tier/warrant.h"

#include <algorithm>

namespace freezeframe::tier {

// A dropped dataset has no replica left that could become a keeper again.
Result<bool> Warrant::has_the_last_keepers(const Heard& heard, Uptime now) {
  const std::vector<Keeper> keepers = TRY(keepers_.some());
  const auto is_in_place = [&](const Keeper& keeper) {
    const auto place = heard.places.find(keeper.node);
    return place != heard.places.end() && place->second == keeper.run.place_checksum();
  };
  const bool may_be_the_original = keepers.empty() || std::ranges::any_of(keepers, is_in_place);
  const Cuts cuts = TRY(cuts_if_any(store_, life_));
  lull_.see(cuts.latest ? cuts.latest->at : beginning_of_time, now);
  return may_be_the_original && lull_.has_lasted();
}

Result<bool> Warrant::renew(const Heard& heard, bool is_dropped, Uptime now) {
  const auto vouchers = heard.vouchers.find(life_);
  bool holds = vouchers != heard.vouchers.end() && TRY(keepers_.bear_out_any(vouchers->second));
  if (!holds && is_dropped) holds = TRY(has_the_last_keepers(heard, now));
  const Uptime since = in_doubt_since_.value_or(now);
  in_doubt_since_ = holds ? std::nullopt : std::optional(since);
  doubt_.clear();
  if (!holds && now >= since + timing_.lull() + timing_.doubt_after())
    doubt_ = keepers_.doubt("it hears none of the nodes that use it");
  return holds;
}

}  // namespace freezeframe::tier
