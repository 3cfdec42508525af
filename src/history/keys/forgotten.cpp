#include "history/keys/forgotten.h"

#include <algorithm>

namespace freezeframe::storage {
namespace {

using Sessions = Forgotten::Sessions;

constexpr std::size_t ranges_max = 32;

Sessions joined(const Sessions& low, const Sessions& high) {
  return {std::min(low.least, high.least), std::max(low.greatest, high.greatest),
          std::min(low.first, high.first), std::max(low.last, high.last),
          low.in_turn && high.in_turn && low.greatest < high.least && low.last < high.first};
}

// For how long the horizon would be in doubt within them, and then how many unused sessions they
// would take in.
std::pair<Duration, std::uint32_t> cost_of_joining(const Sessions& low, const Sessions& high,
                                                   Instant horizon) {
  const Sessions both = joined(low, high);
  const Duration in_doubt = std::max(both.last, horizon) - std::max(both.first, horizon);
  return {both.in_turn ? Duration() : in_doubt, high.least - low.greatest};
}

}  // namespace

void Forgotten::add(Sessions sessions, Instant horizon) {
  auto place = std::ranges::lower_bound(ranges, sessions.least, {}, &Sessions::greatest);
  for (; place != ranges.end() && place->least <= sessions.greatest; place = ranges.erase(place))
    sessions = joined(*place, sessions);
  ranges.insert(place, sessions);
  if (ranges.size() <= ranges_max) return;
  auto best = ranges.begin();
  for (auto each = best; each + 1 != ranges.end(); ++each) {
    if (cost_of_joining(each[0], each[1], horizon) < cost_of_joining(best[0], best[1], horizon))
      best = each;
  }
  *best = joined(best[0], best[1]);
  ranges.erase(best + 1);
}

bool Forgotten::began_by(std::uint32_t session, Instant horizon,
                         std::optional<std::uint32_t> latest) const {
  const auto range = std::ranges::lower_bound(ranges, session, {}, &Sessions::greatest);
  if (range == ranges.end() || session < range->least || range->first > horizon) return false;
  return !(range->in_turn && latest && range->least <= *latest && *latest < session);
}

}  // namespace freezeframe::storage
