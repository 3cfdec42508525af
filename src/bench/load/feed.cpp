#include "bench/load/feed.h"

#include <algorithm>
#include <bit>
#include <tuple>

namespace freezeframe::bench {
namespace {

constexpr Duration slot_length{1 << 18};  // About a quarter of a millisecond.
constexpr std::size_t slots_max = 256;
constexpr Duration step_length = 4 * slot_length;
constexpr std::size_t block_size = 32;
constexpr std::uint16_t cursor_sensors_max = 0xFFFF;
constexpr Duration cursor_spread_max = 250us;

// Bounds a turn of the gateway when seconds of records arrive at once.
constexpr std::size_t records_at_once = 1 << 13;

// Copied whole, a record that was just made goes through memory, and the processor stalls on it.
void place(const Arrival& record, Arrival& into) {
  into.sensor = record.sensor;
  into.number = record.number;
  into.draw = record.draw;
  into.taken = record.taken;
  into.arrival = record.arrival;
  into.cohort = record.cohort;
  into.hops = record.hops;
}

// More slots than the jitter spans would only take room in the cache.
std::size_t slots_for(const Scenario& scenario) {
  Duration longest{};
  for (const SensorClass& kind : scenario.sensors) {
    longest = std::max(longest, kind.jitter.most - kind.jitter.least);
  }
  return std::min(
      std::bit_ceil(
          static_cast<std::size_t>((longest + step_length + cursor_spread_max) / slot_length) + 1),
      slots_max);
}

// From a tick of its cohort until its record sets out on the part of its path that varies.
Duration lag_of(const SimulatedSensor& sensor) {
  return sensor.cohort().after(sensor.phase()) + sensor.delay();
}

// Hops and events come between regular records by true time, so with those the ticks must be
// shared.
bool may_share_a_cursor(const SimulatedSensor& first, const SimulatedSensor& other) {
  return &first.cohort() == &other.cohort() && lag_of(other) - lag_of(first) <= cursor_spread_max &&
         (first.kind().timing == Cadence::aligned ||
          (first.evenly_spaced() && other.evenly_spaced()));
}

}  // namespace

Feed::Feed(const Fleet& fleet, std::span<const SensorIndex> sensors, Elapsed from, Elapsed until)
    : fleet_(fleet),
      from_(from),
      until_(until),
      turns_max_(std::max<std::size_t>(records_at_once / sensors.size(), 1)),
      in_flight_(slots_for(fleet.scenario())) {
  const auto cohort_of = [&](SensorIndex index) {
    const auto cohort = std::ranges::find(cohorts_, &fleet[index].cohort()) - cohorts_.begin();
    if (cohort == std::ssize(cohorts_)) cohorts_.push_back(&fleet[index].cohort());
    return static_cast<std::uint16_t>(cohort);
  };
  std::vector<std::tuple<std::uint16_t, Duration, SensorIndex>> order;
  order.reserve(sensors.size());
  for (const SensorIndex index : sensors)
    order.emplace_back(cohort_of(index), lag_of(fleet[index]), index);
  std::ranges::sort(order);
  for (const auto& [cohort, lag, index] : order) {
    if (cursors_.empty() || cursors_.back().sensors == cursor_sensors_max ||
        !may_share_a_cursor(fleet[members_[cursors_.back().first].sensor], fleet[index])) {
      cursors_.push_back({.first = static_cast<std::uint32_t>(members_.size()),
                          .cohort = cohort,
                          .in_step = true});
    }
    members_.push_back({fleet[index].seed(), fleet[index].delay(), fleet[index].phase(), index, 0});
    Cursor& cursor = cursors_.back();
    ++cursor.sensors;
    cursor.in_step =
        cursor.in_step && fleet[index].in_step_with(fleet[members_[cursor.first].sensor]);
  }
  for (Cursor& cursor : cursors_) start(cursor);
  std::ranges::stable_sort(cursors_, {},
                           [](const Cursor& each) { return std::pair(each.cohort, each.due); });
  for (std::size_t first = 0; first < cursors_.size(); first += block_size) {
    const auto block =
        std::span(cursors_).subspan(first, std::min(block_size, cursors_.size() - first));
    block_due_.push_back(std::ranges::min(block, {}, &Cursor::due).due);
  }
  next_due_ = std::ranges::min(block_due_);
}

void Feed::start(Cursor& cursor) {
  const Script* const script = cohort(cursor.cohort).script;
  const SimulatedSensor& first = fleet_[members_[cursor.first].sensor];
  const SimulatedSensor& last = fleet_[members_of(cursor).back().sensor];
  const Elapsed since =
      (script != nullptr ? script->held_since(from_) : from_) - last.latest_arrival(0s);
  cursor.regulars = last.regular_before(since - rounding_of(cursor));
  std::vector<NextHop> next_hops;
  for (std::uint32_t place = cursor.first; Member & member : members_of(cursor)) {
    const std::span<const Hop> hops = fleet_[member.sensor].hops();
    member.hops_taken =
        static_cast<Number>(std::ranges::lower_bound(hops, since, {}, &Hop::taken) - hops.begin());
    next_hops.push_back(next_hop_of(place++));
  }
  std::ranges::make_heap(next_hops, std::greater());
  if (next_hops.front().taken != forever) {
    cursor.next_hop = static_cast<std::uint32_t>(hops_.size());
    hops_.insert(hops_.end(), next_hops.begin(), next_hops.end());
  }
  aim(cursor, first);
}

// Sensors with phases of their own may be out of order by this much.
Duration Feed::rounding_of(const Cursor& cursor) const {
  return cursor.sensors > 1 && cohort(cursor.cohort).kind.timing == Cadence::offset ? 2ns : 0ns;
}

Feed::NextHop Feed::next_hop_of(std::uint32_t member) const {
  const std::span<const Hop> left =
      fleet_[members_[member].sensor].hops().subspan(members_[member].hops_taken);
  return left.empty() ? NextHop() : NextHop{left[0].taken, member, left[0].number};
}

void Feed::send_hop(const Cursor& cursor) {
  const std::span<NextHop> heap = std::span(hops_).subspan(cursor.next_hop, cursor.sensors);
  std::ranges::pop_heap(heap, std::greater());
  const NextHop hop = heap.back();
  ++members_[hop.member].hops_taken;
  heap.back() = next_hop_of(hop.member);
  std::ranges::push_heap(heap, std::greater());
  send_with_care(members_[hop.member].sensor, hop.number, hop.taken, cursor.cohort, true);
}

void Feed::aim(Cursor& cursor, const SimulatedSensor& sensor) const {
  cursor.taken = std::min(sensor.regular(cursor.regulars), hops_[cursor.next_hop].taken);
  cursor.due = sensor.earliest_arrival(cursor.taken) - rounding_of(cursor);
  const bool held_past_the_end = sensor.is_scripted() && cursor.due > sensor.latest_arrival(until_);
  if (held_past_the_end) cursor.due = cursor.taken + sensor.delay();
  // Others of the cursor may have been taken sooner, and have longer paths.
  const Duration sooner =
      rounding_of(cursor) > 0ns ? sensor.cohort().after(sensor.phase()) + 2ns : 0ns;
  if (cursor.taken - sooner >= until_) cursor.due = forever;
}

// A backlog goes in short steps, so that records come in about the order of their arrival.
void Feed::take(Elapsed now, const Listener& listener) {
  listener_ = &listener;
  for (given_ = 0; next() <= now && given_ < records_at_once;) {
    horizon_ = std::min(now, next() / slot_length * slot_length + step_length - 1ns);
    step();
  }
  hand_over();
}

void Feed::hand_over() {
  if (arrived_count_ > 0) (*listener_)(std::span(arrived_).first(std::exchange(arrived_count_, 0)));
}

void Feed::step() {
  if (next_due_ <= horizon_) send_due();
  while (next_in_flight_ <= horizon_) land(horizon_);
}

void Feed::send_due() {
  next_due_ = forever;
  for (std::size_t block = 0; block < block_due_.size(); ++block) {
    if (block_due_[block] <= horizon_) {
      const std::span<Cursor> rest = std::span(cursors_).subspan(block * block_size);
      block_due_[block] = advance(rest.first(std::min(rest.size(), block_size)));
    }
    next_due_ = std::min(next_due_, block_due_[block]);
  }
}

// Returns when the block is next due.
Elapsed Feed::advance(std::span<Cursor> block) {
  const Elapsed horizon = horizon_;
  Elapsed due = forever;
  for (Cursor& cursor : block) {
    for (std::size_t turn = 0; cursor.due <= horizon && turn < turns_max_; ++turn) {
      const SimulatedSensor& first = fleet_[members_[cursor.first].sensor];
      send_next(cursor, first);
      aim(cursor, first);
    }
    due = std::min(due, cursor.due);
  }
  return due;
}

void Feed::send_next(Cursor& cursor, const SimulatedSensor& first) {
  if (hops_[cursor.next_hop].taken == cursor.taken) return send_hop(cursor);
  if (cursor.in_step && cursor.due >= from_ && cursor.due == first.earliest_arrival(cursor.taken)) {
    send_in_step(cursor);
  } else if (rounding_of(cursor) > 0ns) {
    depart(cursor, [cohort = first.cohort(), regulars = cursor.regulars](const Member& member) {
      return cohort.after(regulars + member.phase);
    });
  } else {
    depart(cursor, [taken = cursor.taken](const Member& /*member*/) { return taken; });
  }
  ++cursor.regulars;
}

[[gnu::noinline]] void Feed::send_in_step(Cursor cursor) {
  while (next_in_flight_ <= cursor.due) land(cursor.due);  // A hop may have come first.
  given_ += cursor.sensors;
  for (std::span<const Member> rest = members_of(cursor); !rest.empty();) {
    const std::size_t count = std::min(rest.size(), arrived_.size() - arrived_count_);
    for (Arrival* record = &arrived_[arrived_count_]; const Member& member : rest.first(count)) {
      const Number number = cursor.regulars + member.hops_taken;
      place({member.sensor, number, nth(member.seed, number), cursor.taken, cursor.due,
             cursor.cohort},
            *record++);
    }
    rest = rest.subspan(count);
    arrived_count_ += count;
    if (arrived_count_ == arrived_.size()) hand_over();
  }
}

// ---- Records whose path is a matter of chance ----

[[gnu::noinline]] void Feed::Slot::grow() {
  const std::ptrdiff_t count = end - records.data();
  records.resize(records.size() + records.size() / 2 + 16);
  end = records.data() + count;
  room_end = records.data() + records.size();
}

[[gnu::always_inline]] inline void Feed::Slot::add(const Arrival& record) {
  if (end == room_end) [[unlikely]]
    grow();
  Arrival* const room = end++;
  __builtin_prefetch(room + 8, 1);
  place(record, *room);
}

// What the loop reads is in locals, since its stores might otherwise change any member.
template <class Taken>
[[gnu::noinline]] void Feed::depart(const Cursor& cursor, Taken taken_by) {
  const Cohort& its_cohort = cohort(cursor.cohort);
  const Hazards hazards = its_cohort.hazards;
  const Number regulars = cursor.regulars;
  const std::uint32_t cohort_index = cursor.cohort;
  // A period's margin covers every phase.
  const bool is_plain = its_cohort.script == nullptr && cursor.due >= from_ &&
                        cursor.taken + its_cohort.after(2) < until_;
  Slot* const slots = in_flight_.data();
  const std::size_t slot_mask = slot_mask_;
  Elapsed first = forever;
  given_ += cursor.sensors;
  for (const Member& member : members_of(cursor)) {
    __builtin_prefetch(&member + 16);
    const Number number = regulars + member.hops_taken;
    const std::uint64_t draw = nth(member.seed, number);
    const Elapsed taken = taken_by(member);
    if (!is_plain || !hazards.is_sound(draw)) [[unlikely]] {
      send_with_care(member.sensor, number, taken, cohort_index, false);
      continue;
    }
    const Elapsed arrival = taken + member.delay + hazards.jitter(draw);
    first = std::min(first, arrival);
    slots[static_cast<std::size_t>(arrival.count()) / slot_length.count() & slot_mask].add(
        {member.sensor, number, draw, taken, arrival, cohort_index});
  }
  next_in_flight_ = std::min(next_in_flight_, first);
}

[[gnu::noinline]] void Feed::send_with_care(SensorIndex index, Number number, Elapsed taken,
                                            std::uint32_t cohort, bool is_hop) {
  if (taken >= until_) return;
  const SimulatedSensor& sensor = fleet_[index];
  const Script* const script = sensor.cohort().script;
  Arrival record{index, number, sensor.draw(number), taken, sensor.arrival(number, taken), cohort};
  record.hops = is_hop ? 1 : 0;
  const bool held_past_the_end =
      script != nullptr && record.arrival > sensor.latest_arrival(until_);
  const bool is_unsent = sensor.lost(number) || (script != nullptr && script->is_silent(taken));
  if (held_past_the_end || (is_unsent && !is_hop)) {
    place(record, lost_.emplace_back());
  } else if (record.arrival >= from_) {
    next_in_flight_ = std::min(next_in_flight_, record.arrival);
    in_flight_[slot_at(record.arrival)].add(record);
    if (!sensor.repeated(number)) return;
    record.arrival += sensor.echo(number);
    in_flight_[slot_at(record.arrival)].add(record);
  }
}

std::size_t Feed::slot_at(Elapsed time) const {
  return static_cast<std::size_t>(time.count()) / slot_length.count() & slot_mask_;
}

void Feed::land(Elapsed through) {
  const Elapsed slot_end = (next_in_flight_ / slot_length + 1) * slot_length;
  const Elapsed horizon = std::min(through, slot_end - 1ns);
  Slot& landing = in_flight_[slot_at(next_in_flight_)];
  const std::span<Arrival> slot(landing.records.data(), landing.end);
  std::size_t kept = 0;
  if (slot.size() >= arrivals_at_once / 2 && std::ranges::all_of(slot, [&](const Arrival& record) {
        __builtin_prefetch(&record + 32);
        return record.arrival <= horizon;
      })) {
    hand_over();
    for (std::span<const Arrival> rest = slot; !rest.empty();) {
      const std::size_t count = std::min(rest.size(), arrivals_at_once);
      (*listener_)(rest.first(count));
      rest = rest.subspan(count);
    }
  } else {
    std::size_t count = arrived_count_;
    Arrival* const staying = slot.data();
    // Each is copied both ways, with no branch.
    for (const Arrival& record : slot) {
      const auto stays = static_cast<std::uint64_t>((horizon - record.arrival).count()) >> 63;
      arrived_[count] = record;
      staying[kept] = record;
      count += 1 - stays;
      kept += stays;
      if (count == arrived_.size())
        (*listener_)(std::span(arrived_).first(std::exchange(count, 0)));
    }
    arrived_count_ = count;
  }
  landing.end = slot.data() + kept;
  next_in_flight_ = forever;
  for (const Arrival& record : slot.first(kept))
    next_in_flight_ = std::min(next_in_flight_, record.arrival);
  for (Elapsed time = slot_end; time < next_in_flight_ && &in_flight_[slot_at(time)] != &landing;
       time += slot_length) {
    if (!in_flight_[slot_at(time)].empty()) next_in_flight_ = time;
  }
}

}  // namespace freezeframe::bench
