#include "gateway/queues.h"

namespace freezeframe::gateway {
namespace {

// A second of records at 1,000 a second.
constexpr int reorder_steps_max = 1024;

// A record that was overtaken must not wait behind one of higher number, whose cause it may be.
HeldQueue::iterator place_for(HeldQueue& queue, const Key& key, bool in_front) {
  auto place = in_front ? queue.begin() : queue.end();
  for (int steps = 0; steps < reorder_steps_max; ++steps) {
    if (place == (in_front ? queue.end() : queue.begin())) break;
    const Key& other = (in_front ? place : std::prev(place))->key;
    if (other.session != key.session || !(in_front ? other.seq < key.seq : other.seq > key.seq))
      break;
    place += in_front ? 1 : -1;
  }
  return place;
}

}  // namespace

void Queues::insert(std::uint32_t index, Held held, bool in_front) {
  SensorState& sensor = sensors_[index];
  sensor.hold = std::min(sensor.hold, context_.hold_for(held, drafts_.seal()));
  context_.held_bytes += held.bytes();
  const auto place = place_for(sensor.queue, held.key, in_front);
  if (place == sensor.queue.begin() && !sensor.queue.empty()) stir();
  sensor.queue.insert(place, std::move(held));
  list(index);
}

void Queues::list(std::uint32_t index) {
  sensors_.close_window(index);
  if (!std::exchange(sensors_[index].listed, true)) listed_.push_back(index);
}

void Queues::put_back(std::vector<Held> offers) {
  for (; !offers.empty(); offers.pop_back()) {
    const std::uint32_t index = sensors_.index_of(offers.back().key.sensor);
    insert(index, std::move(offers.back()), true);
    stir();
  }
}

void Queues::refuse(std::uint32_t index, const std::string& why) {
  pop_while(index, [&](const Held& held) {
    const Verdict verdict = held.suspect ? Verdict::unknown : sensors_.refusal_of(index, held.key);
    context_.refuse(held.offer(), verdict, why);
    return true;
  });
  stir();
}

void Queues::review(std::uint32_t index) {
  SensorState& sensor = sensors_[index];
  sensor.hold = end_of_time;
  for (const Held& held : sensor.queue) {
    sensor.hold = std::min(sensor.hold, context_.hold_for(held, drafts_.seal()));
  }
  if (!sensor.queue.empty()) list(index);
}

void Queues::review_all() {
  for (const std::uint32_t index : listed_) review(index);
}

void Queues::tidy() {
  std::erase_if(listed_, [&](std::uint32_t index) {
    SensorState& sensor = sensors_[index];
    sensor.listed = !sensor.queue.empty();
    return !sensor.listed;
  });
}

Instant Queues::hold() const {
  Instant hold = end_of_time;
  for (const std::uint32_t index : listed_) {
    const SensorState& sensor = sensors_[index];
    if (!sensor.rival) hold = std::min(hold, sensor.hold);
  }
  return hold;
}

Uptime Queues::oldest() const {
  Uptime oldest = never;
  for (const std::uint32_t index : listed_) {
    for (const Held& held : sensors_[index].queue) oldest = std::min(oldest, held.since);
  }
  return oldest;
}

}  // namespace freezeframe::gateway
