#include "gateway/live/waiting.h"

#include <bit>

#include "base/flattened.h"

namespace freezeframe::gateway {
namespace {

// A record passes no more than this many of higher number: a second at 1,000 a second.
constexpr std::size_t overtakes_max = 1024;

// By about this much two gateways' corrections of one clock can differ.
constexpr Duration correction_error = 1ms;

// An empty line keeps room for this many.
constexpr std::size_t room_kept = 64;

// A line is moved up once this many have left its front, so that it keeps to a few cache lines.
constexpr std::size_t left_few = 4;

// So many records' memory is kept for the next, unless they were large.
constexpr std::size_t spares_max = 2048;
constexpr std::size_t spare_bytes_max = 1024;
constexpr std::ptrdiff_t spares_ahead = 6;  // Each is fetched this long before it is needed.

}  // namespace

Waiting::~Waiting() {
  for (Line& line : lines()) {
    while (!line.empty()) pop_front(line);
  }
}

// The other of a pair lets go of what the frontier has passed, so there an untimed record holds it.
Instant Waiting::own_hold(const Held& held) const {
  if (!is_untimed(held.flags)) return held.base > drafts_.seal() ? held.base : end_of_time;
  return context_.policy.untimed_holds_seal ? std::max(held.base, drafts_.seal() + 1ns)
                                            : end_of_time;
}

// A line is nearly always in order of its keys, and after a stall it is long.
bool Waiting::Line::has(const Key& key) const {
  if (empty() || key > greatest_) return false;
  const std::span<const Entry> all = entries();
  std::size_t first = 0;
  for (std::size_t stride = std::bit_floor(all.size()); stride > 0; stride /= 2) {
    if (first + stride < all.size() && all[first + stride].key <= key) first += stride;
  }
  if (in_order_) return all[first].key == key;
  const auto is_it = [&](const Entry& entry) { return entry.key == key; };
  return std::ranges::any_of(all.subspan(first), is_it) ||
         std::ranges::any_of(all.first(first), is_it);
}

Waiting::HeldRange Waiting::Line::perhaps_unspooled() {
  while (spooled_ < size() && entries()[spooled_].held->arrival.unspooled == never) ++spooled_;
  return records_from(spooled_);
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
  if (empty() || key >= greatest_) return entries_.size();
  const auto passes = [&](const Entry& other) {
    return other.key.session == key.session && other.key.seq > key.seq;
  };
  if (passes(entries_[first_])) {
    // Room is made at the front as it is at the back, for a count that runs down.
    if (first_ == 0 && entries_.size() > room_kept) {
      first_ = entries_.size() / 2;
      entries_.insert(entries_.begin(), first_, {});
    }
    return first_;
  }
  // Records of other sessions may have come between.
  std::size_t place = entries_.size();
  const std::size_t least = place - std::min(size(), overtakes_max);
  for (std::size_t at = place; at > least; --at) {
    if (entries_[at - 1].key.session != key.session) continue;
    if (!passes(entries_[at - 1])) break;
    place = at - 1;
  }
  return place;
}

inline std::unique_ptr<Held> Waiting::new_held() {
  if (spare_.empty()) return std::make_unique<Held>();
  std::unique_ptr<Held> held = std::move(spare_.back());
  spare_.pop_back();
  if (std::ssize(spare_) > spares_ahead) prefetch(spare_.end()[-spares_ahead].get());
  return held;
}

Waiting::Line& Waiting::push(std::uint32_t index, Held held) {
  sensors_.close_window(index);
  std::unique_ptr<Held> kept = new_held();
  *kept = std::move(held);
  return insert(index, std::move(kept));
}

FLATTENED Waiting::Line& Waiting::insert(std::uint32_t index, const Offer& offer,
                                         std::uint32_t flags, Instant base,
                                         const Arrival& arrival) {
  std::unique_ptr<Held> held = new_held();
  held->assign(offer, flags, base, arrival);
  return insert(index, std::move(held));
}

Waiting::Line& Waiting::insert(std::uint32_t index, std::unique_ptr<Held> held) {
  Line& line = line_for(index);
  const Key key = held->key;
  const std::size_t place = line.place_for(key);
  std::vector<Entry>& all = line.entries_;
  const bool is_first = place == line.first_;
  const bool is_last = place == all.size();
  line.greatest_ = line.empty() ? key : std::max(line.greatest_, key);
  line.in_order_ = (line.empty() || line.in_order_) && (is_first || all[place - 1].key <= key) &&
                   (is_last || key <= all[place].key);
  const Instant hold = std::min(own_hold(*held), is_last ? end_of_time : all[place].hold);
  const Uptime oldest = std::min(held->arrival.earliest, is_last ? never : all[place].oldest);
  for (std::size_t at = place; at > line.first_ && all[at - 1].hold > hold; --at)
    all[at - 1].hold = hold;
  for (std::size_t at = place; at > line.first_ && all[at - 1].oldest > oldest; --at)
    all[at - 1].oldest = oldest;
  line.spooled_ = std::min(line.spooled_, place - line.first_);
  line.bytes_ += held->bytes();
  bytes_ += held->bytes();
  line.hold_ = std::min(line.hold_, hold);
  if (is_first) line.wait = Wait::nothing;
  const Entry entry{key, hold, oldest, held->is_plain() ? held->arrival.latest : never,
                    held.release()};
  if (is_first && place > 0) {
    all[--line.first_] = entry;
  } else {
    all.insert(all.begin() + static_cast<std::ptrdiff_t>(place), entry);
  }
  return line;
}

void Waiting::pop_front(Line& line) {
  std::unique_ptr<Held> held(&line.front());
  const std::size_t bytes = held->bytes();
  if (spare_.size() < spares_max && bytes <= spare_bytes_max) spare_.push_back(std::move(held));
  if (line.spooled_ > 0) --line.spooled_;
  line.bytes_ -= bytes;
  bytes_ -= bytes;
  line.wait = Wait::nothing;
  std::vector<Entry>& all = line.entries_;
  if (++line.first_ == all.size() || (line.first_ > left_few && 2 * line.first_ > all.size())) {
    all.erase(all.begin(), all.begin() + static_cast<std::ptrdiff_t>(line.first_));
    line.first_ = 0;
    if (all.capacity() > 4 * (all.size() + room_kept)) all.shrink_to_fit();
  }
  line.hold_ = line.empty() ? end_of_time : all[line.first_].hold;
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
  return line->hold_ - ((line->front().flags & flag::corrected) != 0 ? correction_error : 1us);
}

// A sensor that another writer has is in that writer's seal.
SealHold Waiting::hold() const {
  SealHold least{.at = end_of_time};
  for (const Line& line : lines()) {
    // This runs in every turn, so most lines are passed by without their sensor's state. Only one
    // that is held can have a gap.
    if (line.wait == Wait::gap && line.hold_ - correction_error >= least.at) continue;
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
    if (!line.empty()) oldest = std::min(oldest, line.entries().front().oldest);
  }
  return oldest;
}

}  // namespace freezeframe::gateway
