#include "bench/load/feed.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/vectorised.h"

namespace freezeframe::bench {
namespace {

constexpr Duration slot_length = 250us;
constexpr std::size_t slots_max = 256;
constexpr Duration step_length = 1ms;
constexpr std::size_t block_size = 32;
constexpr std::uint16_t in_step_max = 0xFFFF;

// Bounds a turn of the gateway when seconds of records arrive at once.
constexpr std::size_t records_at_once = 1 << 13;

constexpr Arrival no_hop{.taken = forever};

bool is_later(const Arrival& one, const Arrival& other) {
  return std::tie(one.taken, one.sensor) > std::tie(other.taken, other.sensor);
}

// Copied whole, a record that was just made goes through memory, and the processor stalls on it.
void place(const Arrival& record, Arrival& into) {
  into.sensor = record.sensor;
  into.number = record.number;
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
  return std::min(std::bit_ceil(static_cast<std::size_t>(longest / slot_length) + 2), slots_max);
}

}  // namespace

Feed::Feed(const Fleet& fleet, std::span<const SensorIndex> sensors, Elapsed from, Elapsed until)
    : fleet_(fleet),
      from_(from),
      until_(until),
      turns_max_(std::max<std::size_t>(records_at_once / sensors.size(), 1)),
      hops_{no_hop},
      hops_taken_(fleet.size()),
      in_flight_(slots_for(fleet.scenario())) {
  for (const SensorIndex index : sensors) {
    if (!cursors_.empty() && cursors_.back().sensor + cursors_.back().sensors == index &&
        cursors_.back().sensors < in_step_max && fleet[index].in_step_with(fleet[index - 1])) {
      ++cursors_.back().sensors;
      continue;
    }
    const auto cohort = std::ranges::find(cohorts_, &fleet[index].cohort()) - cohorts_.begin();
    if (cohort == std::ssize(cohorts_)) cohorts_.push_back(&fleet[index].cohort());
    cursors_.push_back(
        {.sensor = index, .sensors = 1, .cohort = static_cast<std::uint16_t>(cohort)});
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
  const Elapsed since = (script != nullptr ? script->held_since(from_) : from_) -
                        fleet_[cursor.sensor].latest_arrival(0s);
  cursor.regulars = fleet_[cursor.sensor].regular_before(since);
  std::vector<Arrival> next_hops;
  for (SensorIndex sensor = cursor.sensor; sensor < cursor.sensor + cursor.sensors; ++sensor) {
    const std::span<const Hop> hops = fleet_[sensor].hops();
    hops_taken_[sensor] =
        static_cast<Number>(std::ranges::lower_bound(hops, since, {}, &Hop::taken) - hops.begin());
    next_hops.push_back(next_hop_of(sensor, cursor.cohort));
  }
  std::ranges::make_heap(next_hops, is_later);
  if (next_hops.front().taken != forever) {
    cursor.next_hop = static_cast<std::uint32_t>(hops_.size());
    hops_.insert(hops_.end(), next_hops.begin(), next_hops.end());
  }
  aim(cursor, fleet_[cursor.sensor]);
}

Arrival Feed::next_hop_of(SensorIndex sensor, std::uint32_t cohort) const {
  const std::span<const Hop> left = fleet_[sensor].hops().subspan(hops_taken_[sensor]);
  return left.empty() ? no_hop : Arrival{sensor, left[0].number, left[0].taken, {}, cohort, 1};
}

void Feed::send_hop(const Cursor& cursor) {
  const std::span<Arrival> heap = std::span(hops_).subspan(cursor.next_hop, cursor.sensors);
  std::ranges::pop_heap(heap, is_later);
  const Arrival hop = heap.back();
  ++hops_taken_[hop.sensor];
  heap.back() = next_hop_of(hop.sensor, cursor.cohort);
  std::ranges::push_heap(heap, is_later);
  depart(hop);
}

void Feed::aim(Cursor& cursor, const SimulatedSensor& sensor) const {
  cursor.taken = std::min(sensor.regular(cursor.regulars), hops_[cursor.next_hop].taken);
  cursor.due = sensor.earliest_arrival(cursor.taken);
  const bool held_past_the_end = cursor.due > sensor.latest_arrival(until_);
  if (held_past_the_end) cursor.due = cursor.taken + sensor.delay();
  if (cursor.taken >= until_) cursor.due = forever;
  const bool is_plain =
      cursor.sensors == 1 && !sensor.is_scripted() && sensor.kind().timing != Cadence::poisson;
  cursor.plain_until = is_plain ? std::min(hops_[cursor.next_hop].taken, until_) : Elapsed::min();
  cursor.phase = sensor.phase();
  cursor.least_path = sensor.delay() + sensor.kind().jitter.least;
  cursor.hops_taken = hops_taken_[cursor.sensor];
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
  while (next_in_flight_ <= horizon_) land();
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
  send_departures();
}

// Returns when the block is next due.
Elapsed Feed::advance(std::span<Cursor> block) {
  const Elapsed horizon = horizon_;
  Elapsed due = forever;
  for (Cursor& cursor : block) {
    for (std::size_t turn = 0; cursor.due <= horizon && turn < turns_max_; ++turn) {
      const Elapsed next = cohort(cursor.cohort).after(cursor.regulars + 1 + cursor.phase);
      if (next < cursor.plain_until) [[likely]] {
        depart({cursor.sensor,
                cursor.regulars++ + cursor.hops_taken,
                cursor.taken,
                {},
                cursor.cohort});
        cursor.taken = next;
        cursor.due = next + cursor.least_path;
      } else {
        send_next(cursor, fleet_[cursor.sensor]);
        aim(cursor, fleet_[cursor.sensor]);
      }
    }
    due = std::min(due, cursor.due);
  }
  return due;
}

void Feed::send_next(Cursor& cursor, const SimulatedSensor& first) {
  if (hops_[cursor.next_hop].taken == cursor.taken) return send_hop(cursor);
  if (cursor.sensors > 1 && cursor.due >= from_ &&
      cursor.due == first.earliest_arrival(cursor.taken)) {
    send_in_step(cursor);
  } else {
    for (SensorIndex sensor = cursor.sensor; sensor < cursor.sensor + cursor.sensors; ++sensor) {
      depart({sensor, cursor.regulars + hops_taken_[sensor], cursor.taken, {}, cursor.cohort});
    }
  }
  ++cursor.regulars;
}

[[gnu::noinline]] void Feed::send_in_step(Cursor cursor) {
  send_departures();
  const Number* const hops_taken = hops_taken_.data();
  given_ += cursor.sensors;
  for (SensorIndex sensor = cursor.sensor, end = sensor + cursor.sensors; sensor < end;) {
    const std::size_t count = std::min<std::size_t>(end - sensor, arrived_.size() - arrived_count_);
    for (Arrival& record : std::span(arrived_).subspan(arrived_count_, count)) {
      const Number number = cursor.regulars + hops_taken[sensor];
      record = {sensor++, number, cursor.taken, cursor.due, cursor.cohort};
    }
    arrived_count_ += count;
    if (arrived_count_ == arrived_.size()) hand_over();
  }
}

// ---- Records whose path is a matter of chance ----

[[gnu::always_inline]] inline void Feed::depart(const Arrival& record) {
  Departures& all = departures_;
  if (all.count == arrivals_at_once || all.cohort != record.cohort) send_departures();
  all.cohort = record.cohort;
  all.sensor[all.count] = record.sensor;
  all.number[all.count] = record.number;
  all.hops[all.count] = record.hops;
  all.taken[all.count++] = record.taken.count();
}

VECTORISED void Feed::draw_paths(const Cohort& cohort, Departures& __restrict departures) {
  for (std::size_t row = 0; row < departures.count; ++row) {
    const SimulatedSensor sensor(cohort, static_cast<SensorIndex>(departures.sensor[row]));
    const auto number = static_cast<Number>(departures.number[row]);
    departures.arrival[row] = departures.taken[row] + sensor.path(number).count();
    departures.lost[row] = sensor.lost(number) ? 1 : 0;
    departures.repeated[row] = sensor.repeated(number) ? 1 : 0;
  }
}

[[gnu::noinline, gnu::flatten]] void Feed::send_departures() {
  Departures& all = departures_;
  if (all.count == 0) return;
  draw_paths(cohort(all.cohort), all);
  const Script* const script = cohort(all.cohort).script;
  // Whether such a record has arrived cannot be foreseen, so each goes by way of a slot.
  const bool jitters = cohort(all.cohort).kind.jitter.most > 0ns;
  given_ += all.count;
  for (std::size_t row = 0, count = std::exchange(all.count, 0); row < count; ++row) {
    Arrival record{static_cast<SensorIndex>(all.sensor[row]),
                   static_cast<Number>(all.number[row]),
                   Elapsed{all.taken[row]},
                   Elapsed{all.arrival[row]},
                   all.cohort,
                   static_cast<std::uint32_t>(all.hops[row])};
    const SimulatedSensor& sensor = fleet_[record.sensor];
    if (script != nullptr) record.arrival = script->release(record.arrival);
    const bool held_past_the_end =
        script != nullptr && record.arrival > sensor.latest_arrival(until_);
    if (held_past_the_end || (all.lost[row] != 0 && record.hops == 0)) {
      place(record, lost_.emplace_back());
    } else if (record.arrival >= from_) {
      jitters || record.arrival > horizon_ ? fly(record) : arrive(record);
      if (all.repeated[row] == 0) continue;
      record.arrival += sensor.echo(record.number);
      fly(record);
    }
  }
}

inline void Feed::arrive(const Arrival& record) {
  place(record, arrived_[arrived_count_]);
  if (++arrived_count_ == arrived_.size()) hand_over();
}

std::size_t Feed::slot_at(Elapsed time) const {
  return static_cast<std::size_t>(time / slot_length) & slot_mask_;
}

[[gnu::always_inline]] inline void Feed::fly(const Arrival& record) {
  Slot& slot = in_flight_[slot_at(record.arrival)];
  place(record, slot.records.emplace_back());
  slot.first = std::min(slot.first, record.arrival);
  slot.last = std::max(slot.last, record.arrival);
  next_in_flight_ = std::min(next_in_flight_, record.arrival);
}

void Feed::land() {
  const Elapsed horizon = horizon_;
  Slot& slot = in_flight_[slot_at(next_in_flight_)];
  std::size_t kept = 0;
  if (slot.last <= horizon && slot.records.size() >= arrivals_at_once / 2) {
    hand_over();
    for (std::span<const Arrival> rest = slot.records; !rest.empty();) {
      const std::size_t count = std::min(rest.size(), arrivals_at_once);
      (*listener_)(rest.first(count));
      rest = rest.subspan(count);
    }
  } else {
    std::size_t count = arrived_count_;
    Arrival* const staying = slot.records.data();
    // Each is copied both ways, with no branch.
    for (const Arrival& record : slot.records) {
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
  slot.records.resize(kept);
  slot.first =
      kept > 0 ? std::ranges::min_element(slot.records, {}, &Arrival::arrival)->arrival : forever;
  next_in_flight_ = std::ranges::min_element(in_flight_, {}, &Slot::first)->first;
}

}  // namespace freezeframe::bench
