#include "bench/feed.h"

#include <algorithm>

namespace freezeframe::bench {
namespace {

constexpr Duration slot_length = 250us;
constexpr Duration step_length = 1ms;
constexpr std::size_t block_size = 32;

// Bounds a turn of the gateway when seconds of records arrive at once.
constexpr std::size_t records_at_once = 1 << 13;

}  // namespace

Feed::Feed(const Fleet& fleet, std::span<const SensorIndex> sensors, Elapsed from, Elapsed until)
    : fleet_(fleet),
      from_(from),
      until_(until),
      turns_max_(std::max<std::size_t>(records_at_once / sensors.size(), 1)) {
  for (const SensorIndex index : sensors) {
    const SimulatedSensor& sensor = fleet[index];
    if (!cursors_.empty() && cursors_.back().sensor + cursors_.back().sensors == index &&
        sensor.in_step_with(fleet[index - 1])) {
      ++cursors_.back().sensors;
      continue;
    }
    move_to(cursors_.emplace_back(Cursor{index, 1}),
            sensor.count_before(from - sensor.latest_arrival(0s)));
  }
  std::ranges::stable_sort(cursors_, {}, &Cursor::due);
  for (std::size_t first = 0; first < cursors_.size(); first += block_size) {
    block_due_.push_back(cursors_[first].due);
  }
  next_due_ = block_due_.front();
}

void Feed::move_to(Cursor& cursor, Number number) const {
  const SimulatedSensor& sensor = fleet_[cursor.sensor];
  cursor.number = number;
  cursor.taken = sensor.taken(number);
  cursor.due = sensor.earliest_arrival(cursor.taken);
  const bool held_past_the_end = cursor.due > sensor.latest_arrival(until_);
  if (held_past_the_end) cursor.due = cursor.taken + sensor.delay();
  if (cursor.taken >= until_) cursor.due = forever;
}

// A backlog goes in short steps, so that records come in about the order of their arrival.
void Feed::take(Elapsed now, std::vector<Arrival>& arrived, std::vector<Arrival>& lost) {
  for (given_ = 0; next() <= now && given_ < records_at_once;) {
    step(std::min(now, next() + step_length - 1ns), arrived, lost);
  }
}

void Feed::step(Elapsed horizon, std::vector<Arrival>& arrived, std::vector<Arrival>& lost) {
  if (next_in_flight_ <= horizon) land(horizon, arrived);
  if (next_due_ > horizon) return;

  next_due_ = forever;
  for (std::size_t block = 0; block < block_due_.size(); ++block) {
    if (block_due_[block] <= horizon) {
      const std::span<Cursor> rest = std::span(cursors_).subspan(block * block_size);
      block_due_[block] =
          advance(rest.first(std::min(rest.size(), block_size)), horizon, arrived, lost);
    }
    next_due_ = std::min(next_due_, block_due_[block]);
  }
}

// Returns when the block is next due.
Elapsed Feed::advance(std::span<Cursor> block, Elapsed horizon, std::vector<Arrival>& arrived,
                      std::vector<Arrival>& lost) {
  for (const Cursor& cursor : block) {
    if (cursor.due <= horizon) fleet_[cursor.sensor].prefetch();
  }
  Elapsed due = forever;
  for (Cursor& cursor : block) {
    for (std::size_t turn = 0; cursor.due <= horizon && turn < turns_max_; ++turn) {
      given_ += cursor.sensors;
      dispatch(cursor, horizon, arrived, lost);
      move_to(cursor, cursor.number + 1);
    }
    due = std::min(due, cursor.due);
  }
  return due;
}

void Feed::dispatch(const Cursor& cursor, Elapsed horizon, std::vector<Arrival>& arrived,
                    std::vector<Arrival>& lost) {
  const SimulatedSensor& sensor = fleet_[cursor.sensor];
  Arrival record{cursor.sensor, cursor.sensors, cursor.number, cursor.taken,
                 sensor.arrival(cursor.number, cursor.taken)};
  const bool held_past_the_end = record.arrival > sensor.latest_arrival(until_);
  if (held_past_the_end || sensor.lost(cursor.number)) return lost.push_back(record);
  if (record.arrival < from_) return;

  if (record.arrival <= horizon) {
    arrived.push_back(record);
  } else {
    fly(record);
  }
  if (const std::optional<Duration> echo = sensor.echo(cursor.number)) {
    record.arrival += *echo;
    fly(record);
  }
}

void Feed::fly(const Arrival& record) {
  const std::int64_t slot = record.arrival / slot_length;
  if (in_flight_.empty()) first_slot_ = slot;
  for (; first_slot_ > slot; --first_slot_) in_flight_.emplace_front();
  const auto place = static_cast<std::size_t>(slot - first_slot_);
  if (place >= in_flight_.size()) in_flight_.resize(place + 1);
  in_flight_[place].push_back(record);
  next_in_flight_ = std::min(next_in_flight_, record.arrival);
}

void Feed::land(Elapsed horizon, std::vector<Arrival>& arrived) {
  next_in_flight_ = forever;
  for (; !in_flight_.empty(); in_flight_.pop_front(), ++first_slot_) {
    std::erase_if(in_flight_.front(), [&](const Arrival& record) {
      if (record.arrival <= horizon) {
        arrived.push_back(record);
      } else {
        next_in_flight_ = std::min(next_in_flight_, record.arrival);
      }
      return record.arrival <= horizon;
    });
    if (!in_flight_.front().empty()) return;
  }
}

}  // namespace freezeframe::bench
