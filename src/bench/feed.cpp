#include "bench/feed.h"

#include <algorithm>

namespace freezeframe::bench {
namespace {

constexpr Duration slot_length = 250us;
constexpr Duration step_length = 1ms;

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
    Cursor& cursor = cursors_.emplace_back(Cursor{index, 1, 0, {}});
    due_.push_back(move_to(cursor, sensor.count_before(from - sensor.latest_arrival(0s))));
    next_due_ = std::min(next_due_, due_.back());
  }
}

// Returns when the record is due.
Elapsed Feed::move_to(Cursor& cursor, Number number) const {
  const SimulatedSensor& sensor = fleet_[cursor.sensor];
  cursor.number = number;
  cursor.taken = sensor.taken(number);
  if (cursor.taken >= until_) return forever;
  const Elapsed due = sensor.earliest_arrival(cursor.taken);
  const bool held_past_the_end = due > sensor.latest_arrival(until_);
  return held_past_the_end ? cursor.taken + sensor.delay() : due;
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

  Elapsed next_due = forever;
  for (std::size_t index = 0; index < due_.size(); ++index) {
    Cursor& cursor = cursors_[index];
    for (std::size_t turn = 0; due_[index] <= horizon && turn < turns_max_; ++turn) {
      given_ += cursor.sensors;
      dispatch(cursor, horizon, arrived, lost);
      due_[index] = move_to(cursor, cursor.number + 1);
    }
    next_due = std::min(next_due, due_[index]);
  }
  next_due_ = next_due;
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
