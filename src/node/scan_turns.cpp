#include "node/scan_turns.h"

#include <algorithm>
#include <utility>

namespace freezeframe {
namespace {

// A reader keeps its turn for this long after it has asked for a page, or been sent one.
constexpr Duration busy_for = 250ms;

// After this it goes to the back, so that a long scan keeps nobody out.
constexpr Duration turn_lasts = 2s;

constexpr Duration forgotten_after = 2s;

}  // namespace

bool ScanTurns::admits(Peer reader, Uptime now) {
  std::erase_if(readers_,
                [now](const auto& each) { return now >= each.second.asked_at + forgotten_after; });
  Scanner& own = readers_.try_emplace(reader, Scanner{now, now}).first->second;
  const Duration since = now - std::exchange(own.asked_at, now);
  if (now < own.busy_until) own.served_for += since;
  if (own.served_for >= turn_lasts) own = {now, now};
  const auto goes_first = [&](const auto& other) {
    return now < other.second.busy_until &&
           std::pair(other.second.rank, other.first) < std::pair(own.rank, reader);
  };
  const bool waits =
      readers_.size() >= rush_min &&
      std::cmp_greater_equal(std::ranges::count_if(readers_, goes_first), served_at_once);
  own.busy_until = waits ? long_ago : now + busy_for;
  return !waits;
}

void ScanTurns::on_page_sent(Peer reader, bool is_last, Uptime now) {
  const auto found = readers_.find(reader);
  if (found == readers_.end()) return;
  ++pages_;
  found->second.busy_until = is_last ? long_ago : now + busy_for;
}

}  // namespace freezeframe
