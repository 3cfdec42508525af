#include "gateway/live/key_lookup.h"

namespace freezeframe::gateway {
namespace {

using Search = Held::Search;

// The answer holds the records, and must fit a message.
constexpr std::size_t lookup_bytes_max = 2 << 20;

}  // namespace

Uptime KeyLookup::on_turn(bool any) {
  if (any && lookup_.idle() && group_.stream.is_open()) start_lookup();
  return lookup_.on_turn();
}

// Of two copies of a key only the first is asked about, since its verdict will be the other's.
void KeyLookup::start_lookup() {
  Lookup::Scope scope;
  if (times_are_fixed_) std::swap(scope.since, scope.until);
  std::set<Key> seen;
  std::vector<Key> keys;
  std::size_t bytes = 0;
  for (Waiting::Line& line : group_.waiting.lines()) {
    if (line.wait != Wait::look_up) continue;
    for (Held& held : line.records()) {
      if (held.search == Search::found_nothing) seen.insert(held.key);
    }
    for (Held& held : line.records()) {
      if (bytes >= lookup_bytes_max) break;
      if (group_.sensors.is_new(line.index, held.key) || !seen.insert(held.key).second) continue;
      held.search = Search::under_way;
      add_keys_of(held.offer(), keys);
      bytes += held.bytes();
      scope.since = std::min(scope.since, held.base);
      scope.until = std::max(scope.until, held.base);
    }
  }
  if (!keys.empty()) lookup_.ask(std::move(keys), scope);
}

void KeyLookup::on_message(GroupId from, const KeyMessage& message) {
  lookup_.on_message(from, message);
  if (!lookup_.answered()) return;
  for (Waiting::Line& line : group_.waiting.lines()) {
    if (std::ranges::count(line.records(), Search::under_way, &Held::search) == 0) continue;
    const std::uint32_t layout = group_.sensors.hot(line.index).layout;
    group_.waiting.erase_if(line, [&](Held& held) {
      if (held.search != Search::under_way) return false;
      if (Offer offer = held.offer(); lookup_.gives_way(offer, held.base, held.arrival)) {
        std::tie(held.key, held.flags) = std::tie(offer.key, offer.flags);
        held.search = Search::none;
        return false;
      }
      held.search = Search::found_nothing;
      return lookup_.settle(held.offer(), held.base, layout, held.arrival);
    });
  }
  lookup_.report();
  lookup_.end();
  group_.drafts.open().hurry();
}

void KeyLookup::restart() {
  lookup_.end();
  for (Waiting::Line& line : group_.waiting.lines()) {
    for (Held& held : line.records()) held.search = Search::none;
    line.wait = Wait::nothing;
  }
}

}  // namespace freezeframe::gateway
