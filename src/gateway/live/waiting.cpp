#include "gateway/live/waiting.h"

#include <bit>

#include "base/flattened.h"

namespace freezeframe::gateway {
namespace {

// A record passes no more than this many of higher number: a second at 1,000 a second.
constexpr std::size_t overtakes_max = 1024;

// By about this much two gateways' corrections of one clock can differ.
constexpr Duration correction_error = 1ms;

// An empty list keeps room for this many.
constexpr std::size_t room_kept = 64;

}  // namespace

// The other of a pair lets go of what the frontier has passed, so there an untimed record holds it.
// So does an earlier run's while its key is looked up, so that those behind it keep their times.
Instant Waiting::own_hold(const Held& held) const {
  if (!is_untimed(held.flags)) return held.base > drafts_.seal() ? held.base : end_of_time;
  const bool holds =
      context_.policy.untimed_holds_seal || (context_.is_left(held.arrival) && held.causes.empty());
  return holds ? std::max(held.base, drafts_.seal() + 1ns) : end_of_time;
}

// A line is nearly always in order of its keys, and after a stall it is long.
bool Waiting::Line::lists(const Key& key) const {
  const std::span<const Entry> all = listed();
  if (all.empty() || key > greatest_) return false;
  std::size_t first = 0;
  for (std::size_t stride = std::bit_floor(all.size()); stride > 0; stride /= 2) {
    if (first + stride < all.size() && all[first + stride].key <= key) first += stride;
  }
  if (in_order_) return all[first].key == key;
  const auto is_it = [&](const Entry& entry) { return entry.key == key; };
  return std::ranges::any_of(all.subspan(first), is_it) ||
         std::ranges::any_of(all.first(first), is_it);
}

Held& Waiting::Line::front() const {
  if (!ring_is_first_) return *entries_[first_].held;
  if (!copy_) copy_ = std::make_unique<Held>();
  *copy_ = Held(ring_.first_offer(), ring_.first_base(), ring_.front().arrival);
  return *copy_;
}

void Waiting::Line::for_spool(bool all, Uptime arrived_by,
                              const std::function<void(Arrival&, const Offer&, Instant)>& visit) {
  while (spooled_ < listed().size() && listed()[spooled_].held->arrival.unspooled == never)
    ++spooled_;
  std::span<const Entry> left = listed().subspan(all ? 0 : spooled_);
  const auto visit_listed = [&](auto is_due) {
    for (; !left.empty() && is_due(left.front().key); left = left.subspan(1))
      visit(left.front().held->arrival, left.front().held->offer(), left.front().held->base);
  };
  if (ring_.oldest() <= arrived_by) {
    ring_.for_each(all, [&](Arrival& arrival, const Offer& offer, Instant base) {
      visit_listed([&](const Key& key) { return key.seq < offer.key.seq; });
      visit(arrival, offer, base);
    });
  }
  visit_listed([](const Key& /*key*/) { return true; });
}

// Of two copies of a key, the one in the ring came first.
inline void Waiting::Line::find_first() {
  const Entry* entry = first_ < entries_.size() ? &entries_[first_] : nullptr;
  ring_is_first_ = !ring_.empty() && (entry == nullptr || ring_.first_key().seq <= entry->key.seq);
  hold_ = std::min(ring_.empty() ? end_of_time : ring_.first_base(),
                   entry != nullptr ? entry->hold : end_of_time);
}

Waiting::Line& Waiting::line_for(std::uint32_t index) {
  if (index >= places_.size()) places_.resize(sensors_.size());
  for (; places_[index] == 0 && !vacant_.empty(); vacant_.pop_back()) {
    Line& line = lines_[vacant_.back() - 1];
    if (line.empty()) std::swap(places_[index], places_[std::exchange(line.index, index)]);
  }
  if (places_[index] == 0) {
    if (count_ == lines_.size()) lines_.emplace_back();
    lines_[count_].index = index;
    places_[index] = static_cast<std::uint32_t>(++count_);
  }
  return lines_[places_[index] - 1];
}

// A record that was overtaken must not wait behind one of higher number, whose cause it may be.
inline std::size_t Waiting::Line::place_for(const Key& key) {
  if (listed().empty() || key >= greatest_) return entries_.size();
  const auto passes = [&](const Entry& other) {
    return other.key.session == key.session && other.key.seq > key.seq;
  };
  if (passes(entries_[first_])) {
    // Room is made at the front as it is at the back, for a count that runs down.
    if (first_ == 0 && entries_.size() > room_kept) {
      first_ = entries_.size() / 2;
      entries_.resize(entries_.size() + first_);
      std::shift_right(entries_.begin(), entries_.end(), static_cast<std::ptrdiff_t>(first_));
    }
    return first_;
  }
  // Records of other sessions may have come between.
  std::size_t place = entries_.size();
  const std::size_t least = place - std::min(listed().size(), overtakes_max);
  for (std::size_t at = place; at > least; --at) {
    if (entries_[at - 1].key.session != key.session) continue;
    if (!passes(entries_[at - 1])) break;
    place = at - 1;
  }
  return place;
}

Waiting::Line& Waiting::push(std::uint32_t index, Held held) {
  sensors_.close_window(index);
  Line& line = line_for(index);
  list(line, std::move(held));
  return line;
}

FLATTENED Waiting::Line& Waiting::insert(std::uint32_t index, const Offer& offer,
                                         std::uint32_t flags, Instant base,
                                         const Arrival& arrival) {
  Line& line = line_for(index);
  const Key& key = offer.key;
  const bool fits_the_list =
      line.listed().empty() ||
      (line.in_order_ && is_of_one_count(key, line.listed().front().key) &&
       is_of_one_count(key, line.greatest_) && line.wait != Wait::look_up && !line.lists(key));
  if ((flags & not_plain) != 0 || !offer.causes.empty() || is_automatic(key) ||
      base <= drafts_.seal() || !fits_the_list || !line.ring_.add(offer, flags, base, arrival))
      [[unlikely]] {
    Held held(offer, base, arrival);
    held.flags = flags;
    list(line, std::move(held));
    return line;
  }
  line.bytes_ += sizeof(Held) + offer.values.size();
  bytes_ += sizeof(Held) + offer.values.size();
  line.find_first();
  if (line.first_key().seq == key.seq) line.wait = Wait::nothing;
  return line;
}

[[gnu::noinline]] void Waiting::list(Line& line, Held&& held) {
  const Key key = held.key;
  if (!line.ring_.empty() && !is_of_one_count(key, line.ring_.first_key())) list_all(line);
  const std::size_t place = line.place_for(key);
  std::vector<Entry>& all = line.entries_;
  const bool is_first = place == line.first_;
  const bool is_last = place == all.size();
  const bool is_only = is_first && is_last;
  line.greatest_ = is_only ? key : std::max(line.greatest_, key);
  line.in_order_ = (is_only || line.in_order_) && (is_first || all[place - 1].key <= key) &&
                   (is_last || key <= all[place].key);
  const Instant hold = std::min(own_hold(held), is_last ? end_of_time : all[place].hold);
  const Uptime oldest = std::min(held.arrival.earliest, is_last ? never : all[place].oldest);
  for (std::size_t at = place; at > line.first_ && all[at - 1].hold > hold; --at)
    all[at - 1].hold = hold;
  for (std::size_t at = place; at > line.first_ && all[at - 1].oldest > oldest; --at)
    all[at - 1].oldest = oldest;
  line.spooled_ = std::min(line.spooled_, place - line.first_);
  line.bytes_ += held.bytes();
  bytes_ += held.bytes();
  Entry entry{key, hold, oldest, std::make_unique<Held>(std::move(held))};
  if (is_first && place > 0) {
    all[--line.first_] = std::move(entry);
  } else {
    all.insert(all.begin() + static_cast<std::ptrdiff_t>(place), std::move(entry));
  }
  line.find_first();
  if (is_first && !line.ring_is_first_) line.wait = Wait::nothing;
}

FLATTENED void Waiting::pop_front(Line& line) {
  std::size_t bytes = 0;
  if (line.ring_is_first_) {
    bytes = sizeof(Held) + line.ring_.values_size();
    line.ring_.pop_front();
  } else {
    std::vector<Entry>& all = line.entries_;
    bytes = std::exchange(all[line.first_].held, nullptr)->bytes();
    if (line.spooled_ > 0) --line.spooled_;
    if (2 * ++line.first_ > all.size()) {
      all.erase(all.begin(), all.begin() + static_cast<std::ptrdiff_t>(line.first_));
      line.first_ = 0;
      if (all.capacity() > 4 * (all.size() + room_kept)) all.shrink_to_fit();
    }
  }
  line.bytes_ -= bytes;
  bytes_ -= bytes;
  line.wait = Wait::nothing;
  line.find_first();
}

[[gnu::noinline]] void Waiting::list_all(Line& line) {
  if (line.ring_.empty()) return;
  const Wait wait = line.wait;
  for (Held& held : take(line.index)) list(line, std::move(held));
  line.wait = wait;
}

void Waiting::erase_if(Line& line, const std::function<bool(Held&)>& erase) {
  for (Held& held : take(line.index)) {
    if (!erase(held)) push(line.index, std::move(held));
  }
}

std::vector<Held> Waiting::take(std::uint32_t index) {
  std::vector<Held> taken;
  while (Line* line = line_of(index)) {
    taken.push_back(line->front());
    pop_front(*line);
  }
  return taken;
}

std::vector<Held> Waiting::take_all() {
  std::vector<Held> taken;
  for (const Line& line : lines()) std::ranges::move(take(line.index), std::back_inserter(taken));
  tidy();
  return taken;
}

void Waiting::tidy() {
  vacant_.clear();
  for (std::size_t place = 0; place < count_;) {
    if (!lines_[place].empty()) {
      ++place;
      continue;
    }
    std::swap(lines_[place], lines_[--count_]);
    places_[lines_[place].index] = static_cast<std::uint32_t>(place + 1);
    places_[lines_[count_].index] = 0;
  }
}

// A successor may correct a record's time a little otherwise, and seals a nanosecond past its floor
// before it has judged anything. So the seal keeps its distance.
Instant Waiting::seal_limit_of(const Line* line) const {
  if (hold_of(line) == end_of_time) return end_of_time;
  if (!sensors_.holds(line->index)) return drafts_.seal();  // It may yet inherit a correction.
  const std::uint32_t flags =
      line->ring_is_first_ ? line->ring_.front().flags : line->front().flags;
  return line->hold_ - ((flags & flag::corrected) != 0 ? correction_error : 1us);
}

// A sensor that another writer has is in that writer's seal.
SealHold Waiting::hold() const {
  SealHold least{.at = end_of_time};
  for (const Line& line : lines()) {
    // This runs in every turn, so most lines are passed by without their sensor's state. Only one
    // that is held can have a gap.
    if (line.empty() || (line.wait == Wait::gap && line.hold_ - correction_error >= least.at))
      continue;
    const SensorState& sensor = sensors_[line.index];
    const Instant limit = sensor.rival ? end_of_time : seal_limit_of(&line);
    if (limit < least.at) least = {reason_for(line.wait), limit, never, sensor.id};
  }
  return least;
}

bool Waiting::is_above(Instant seal) const {
  return std::ranges::all_of(
      lines(), [&](const Line& line) { return line.hold_ > seal || sensors_[line.index].rival; });
}

const Held* Waiting::oldest_effect() const {
  const Held* oldest = nullptr;
  for (const Line& line : lines()) {
    if (line.empty() || line.wait != Wait::cause) continue;
    if (oldest == nullptr || line.front().base < oldest->base) oldest = &line.front();
  }
  return oldest;
}

Uptime Waiting::oldest() const {
  Uptime oldest = never;
  for (const Line& line : lines()) {
    oldest = std::min(
        {oldest, line.ring_.oldest(), line.listed().empty() ? never : line.listed()[0].oldest});
  }
  return oldest;
}

}  // namespace freezeframe::gateway
