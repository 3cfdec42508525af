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
constexpr std::uint16_t cursor_sensors_max = 0xFFFF;
constexpr Duration cursor_spread_max = 250us;

// Bounds a turn of the gateway when seconds of records arrive at once.
constexpr std::size_t records_at_once = 1 << 13;

// In place of the time at which a record was taken, until that is drawn.
constexpr Elapsed by_phase{-1};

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
      hops_{no_hop},
      hops_taken_(fleet.size()),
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
        !may_share_a_cursor(fleet[members_[cursors_.back().first]], fleet[index])) {
      cursors_.push_back({.first = static_cast<std::uint32_t>(members_.size()),
                          .cohort = cohort,
                          .in_step = true});
    }
    members_.push_back(index);
    Cursor& cursor = cursors_.back();
    ++cursor.sensors;
    cursor.in_step = cursor.in_step && fleet[index].in_step_with(fleet[members_[cursor.first]]);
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
  const SimulatedSensor& first = fleet_[members_[cursor.first]];
  const SimulatedSensor& last = fleet_[members_of(cursor).back()];
  const Elapsed since =
      (script != nullptr ? script->held_since(from_) : from_) - last.latest_arrival(0s);
  cursor.regulars = last.regular_before(since - rounding_of(cursor));
  std::vector<Arrival> next_hops;
  for (const SensorIndex sensor : members_of(cursor)) {
    const std::span<const Hop> hops = fleet_[sensor].hops();
    hops_taken_[sensor] =
        static_cast<Number>(std::ranges::lower_bound(hops, since, {}, &Hop::taken) - hops.begin());
    next_hops.push_back(next_hop_of(sensor, cursor.cohort));
  }
  std::ranges::make_heap(next_hops, is_later);
  // Hops that are all past still shift a sensor's numbers.
  const auto has_hops = [&](SensorIndex sensor) { return !fleet_[sensor].hops().empty(); };
  if (std::ranges::any_of(members_of(cursor), has_hops)) {
    cursor.next_hop = static_cast<std::uint32_t>(hops_.size());
    hops_.insert(hops_.end(), next_hops.begin(), next_hops.end());
  }
  aim(cursor, first);
}

// Sensors with phases of their own may be out of order by this much.
Duration Feed::rounding_of(const Cursor& cursor) const {
  return cursor.sensors > 1 && cohort(cursor.cohort).kind.timing == Cadence::offset ? 2ns : 0ns;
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
  depart({&hop.sensor, 1}, hop, false);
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
  send_departures();
}

// Returns when the block is next due.
Elapsed Feed::advance(std::span<Cursor> block) {
  const Elapsed horizon = horizon_;
  Elapsed due = forever;
  for (Cursor& cursor : block) {
    for (std::size_t turn = 0; cursor.due <= horizon && turn < turns_max_; ++turn) {
      const SimulatedSensor& first = fleet_[members_[cursor.first]];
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
  } else {
    const Elapsed taken = rounding_of(cursor) > 0ns ? by_phase : cursor.taken;
    depart(members_of(cursor), {0, cursor.regulars, taken, {}, cursor.cohort},
           cursor.next_hop != 0);
  }
  ++cursor.regulars;
}

[[gnu::noinline]] void Feed::send_in_step(Cursor cursor) {
  send_departures();
  while (next_in_flight_ <= cursor.due) land(cursor.due);  // A hop may have come first.
  const Number* const hops_taken = hops_taken_.data();
  given_ += cursor.sensors;
  for (const SensorIndex *sensor = &members_[cursor.first], *end = sensor + cursor.sensors;
       sensor < end;) {
    const std::size_t count = std::min<std::size_t>(end - sensor, arrived_.size() - arrived_count_);
    for (Arrival& record : std::span(arrived_).subspan(arrived_count_, count)) {
      const Number number = cursor.regulars + hops_taken[*sensor];
      record = {*sensor++, number, cursor.taken, cursor.due, cursor.cohort};
    }
    arrived_count_ += count;
    if (arrived_count_ == arrived_.size()) hand_over();
  }
}

// ---- Records whose path is a matter of chance ----

void Feed::depart(std::span<const SensorIndex> sensors, const Arrival& each, bool adds_hops) {
  Departures& all = departures_;
  while (!sensors.empty()) {
    if (all.count == arrivals_at_once || all.cohort != each.cohort) send_departures();
    all.cohort = each.cohort;
    const std::size_t first = all.count;
    const std::size_t count = std::min(sensors.size(), arrivals_at_once - first);
    std::copy_n(sensors.begin(), count, &all.sensor[first]);
    std::fill_n(&all.number[first], count, each.number);
    std::fill_n(&all.hops[first], count, each.hops);
    std::fill_n(&all.taken[first], count, each.taken.count());
    for (std::size_t nth = 0; adds_hops && nth < count; ++nth)
      all.number[first + nth] += hops_taken_[sensors[nth]];
    all.count += count;
    sensors = sensors.subspan(count);
  }
}

// Gives the first arrival. It goes on to the end of a whole vector.
VECTORISED Elapsed Feed::draw_paths(Departures& __restrict departures) const {
  const Cohort& its_cohort = cohort(departures.cohort);
  const Elapsed::rep from = from_.count();
  const Elapsed::rep until = until_.count();
  const std::size_t count = departures.count;
  for (std::size_t row = 0; row < (count + 7) / 8 * 8; ++row) {
    const SimulatedSensor sensor(its_cohort, static_cast<SensorIndex>(departures.sensor[row]));
    const auto number = static_cast<Number>(departures.number[row]);
    const Elapsed::rep own = its_cohort.after(number + sensor.phase()).count();
    const Elapsed::rep given = departures.taken[row];
    const Elapsed::rep taken = std::max(given, own & given >> 63);
    const Elapsed::rep arrival = taken + sensor.path(number).count();
    departures.taken[row] = taken;
    departures.arrival[row] = arrival;
    const std::uint64_t lost = sensor.lost(number) ? 1 : 0;
    const std::uint64_t repeated = sensor.repeated(number) ? 1 : 0;
    departures.has_mishap[row] =
        lost + repeated +
        (static_cast<std::uint64_t>((arrival - from) | (until - 1 - taken)) >> 63);
  }
  Elapsed::rep first = forever.count();
  for (std::size_t row = 0; row < count; ++row) first = std::min(first, departures.arrival[row]);
  return Elapsed{first};
}

[[gnu::flatten]] void Feed::send_departures() {
  Departures& all = departures_;
  if (all.count == 0) return;
  const Elapsed first = draw_paths(all);
  const bool is_scripted = cohort(all.cohort).script != nullptr;
  if (!is_scripted) next_in_flight_ = std::min(next_in_flight_, std::max(first, from_));
  given_ += all.count;
  for (std::size_t row = 0, count = std::exchange(all.count, 0); row < count; ++row) {
    const auto record = [&] {
      return Arrival{static_cast<SensorIndex>(all.sensor[row]),
                     static_cast<Number>(all.number[row]),
                     Elapsed{all.taken[row]},
                     Elapsed{all.arrival[row]},
                     all.cohort,
                     static_cast<std::uint32_t>(all.hops[row])};
    };
    const bool has_mishap = all.has_mishap[row] != 0;
    is_scripted || has_mishap ? send_with_care(record(), has_mishap) : fly(record());
  }
}

[[gnu::noinline]] void Feed::send_with_care(Arrival record, bool has_mishap) {
  if (record.taken >= until_) return;
  const SimulatedSensor& sensor = fleet_[record.sensor];
  const Script* const script = cohort(record.cohort).script;
  if (script != nullptr) record.arrival = script->release(record.arrival);
  const bool held_past_the_end =
      script != nullptr && record.arrival > sensor.latest_arrival(until_);
  const bool is_unsent = (has_mishap && sensor.lost(record.number)) ||
                         (script != nullptr && script->is_silent(record.taken));
  if (held_past_the_end || (is_unsent && record.hops == 0)) {
    place(record, lost_.emplace_back());
  } else if (record.arrival >= from_) {
    next_in_flight_ = std::min(next_in_flight_, record.arrival);
    fly(record);
    if (!has_mishap || !sensor.repeated(record.number)) return;
    record.arrival += sensor.echo(record.number);
    fly(record);
  }
}

std::size_t Feed::slot_at(Elapsed time) const {
  return static_cast<std::size_t>(time.count()) / slot_length.count() & slot_mask_;
}

[[gnu::always_inline]] inline void Feed::fly(const Arrival& record) {
  place(record, in_flight_[slot_at(record.arrival)].emplace_back());
}

void Feed::land(Elapsed through) {
  const Elapsed slot_end = (next_in_flight_ / slot_length + 1) * slot_length;
  const Elapsed horizon = std::min(through, slot_end - 1ns);
  std::vector<Arrival>& slot = in_flight_[slot_at(next_in_flight_)];
  std::size_t kept = 0;
  if (slot.size() >= arrivals_at_once / 2 &&
      std::ranges::all_of(slot, [&](const Arrival& record) { return record.arrival <= horizon; })) {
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
  slot.resize(kept);
  next_in_flight_ = kept > 0 ? std::ranges::min(slot, {}, &Arrival::arrival).arrival : forever;
  for (Elapsed time = slot_end; time < next_in_flight_ && &in_flight_[slot_at(time)] != &slot;
       time += slot_length) {
    if (!in_flight_[slot_at(time)].empty()) next_in_flight_ = time;
  }
}

}  // namespace freezeframe::bench
