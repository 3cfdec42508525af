#include "history/reading/outline.h"

#include "history/reading/latest.h"

namespace freezeframe::storage {
namespace {

// An outage leaves a gap in a sensor's numbers, and its backlog asks for the keys in that gap. So a
// long gap starts a new span. A lost frame or two does not.
constexpr std::uint64_t gap_max = 64;
constexpr std::size_t spans_per_sensor_max = 8;

void add_key(std::vector<Outline::Keys>& spans, const Key& key) {
  const auto is_near = [&](const Outline::Keys& span) {
    const Key& edge = key < span.least ? span.least : span.greatest;
    const std::uint64_t gap = key < edge ? edge.seq - key.seq : key.seq - edge.seq;
    return (span.least <= key && key <= span.greatest) ||
           (edge.session == key.session && gap <= gap_max);
  };
  if (spans.empty() || (spans.size() < spans_per_sensor_max && !is_near(spans.back()))) {
    spans.push_back({key, key});
  }
  spans.back().least = std::min(spans.back().least, key);
  spans.back().greatest = std::max(spans.back().greatest, key);
}

}  // namespace

std::vector<SensorId> Outline::sensors_with(const KeySet& sought,
                                            std::optional<std::uint32_t> child) const {
  std::vector<SensorId> sensors;
  if (sought.runs().empty()) return sensors;
  const auto sensor_of = [](const Keys& span) { return span.least.sensor; };
  auto span = std::ranges::lower_bound(keys, sought.runs().front().first.sensor, {}, sensor_of);
  for (; span != keys.end() && sensor_of(*span) <= sought.runs().back().first.sensor; ++span) {
    if (child && span->child != *child) continue;
    if (!sensors.empty() && sensors.back() == sensor_of(*span)) continue;
    if (sought.meets(span->least, span->greatest)) sensors.push_back(sensor_of(*span));
  }
  return sensors;
}

void Outline::cover(const Outline& other) {
  for (const Times& added : other.times) storage::cover(times, added);
  std::vector<Keys> all = std::exchange(keys, {});
  all.insert(all.end(), other.keys.begin(), other.keys.end());
  std::ranges::sort(all, {}, &Keys::least);
  std::size_t first = 0;  // Of the last sensor's.
  for (const Keys& span : all) {
    if (keys.empty() || keys.back().least.sensor != span.least.sensor) first = keys.size();
    if (keys.size() == first || keys.back().greatest.session < span.least.session)
      keys.push_back(span);
    keys.back().greatest = std::max(keys.back().greatest, span.greatest);
    if (keys.size() - first <= spans_per_sensor_max) continue;
    // New keys are likeliest to be of the latest sessions, so the earliest are joined.
    keys[first].greatest = keys[first + 1].greatest;
    keys.erase(keys.begin() + static_cast<std::ptrdiff_t>(first) + 1);
  }
}

TimeSpan Outline::times_of(SensorId sensor) const {
  const std::size_t place = place_of(times, sensor, 0, &Times::sensor);
  return place < times.size() && times[place].sensor == sensor ? times[place].span : TimeSpan();
}

void cover(std::vector<Outline::Times>& times, const Outline::Times& added) {
  const std::size_t place = place_of(times, added.sensor, 0, &Outline::Times::sensor);
  if (place == times.size() || times[place].sensor != added.sensor) {
    times.insert(times.begin() + static_cast<std::ptrdiff_t>(place), added);
  }
  times[place].span.cover(added.span);
}

std::vector<Outline::Keys>& OutlineBuilder::spans_of(SensorId id) {
  last_place_ = place_of(sensors_, id, last_place_ + 1, &Sensor::id);
  if (last_place_ == sensors_.size() || sensors_[last_place_].id != id)
    sensors_.insert(sensors_.begin() + static_cast<std::ptrdiff_t>(last_place_), {id});
  return sensors_[last_place_].spans;
}

void OutlineBuilder::add_keys(const Records& records) {
  for (std::size_t row = 0; row < records.size(); ++row) {
    const SensorId id = records.sensor[row];
    add_key(spans_of(id), {id, records.session[row], records.seq[row]});
  }
}

void OutlineBuilder::add_keys(const Streak& streak) {
  std::vector<Outline::Keys>& spans = spans_of(streak.sensor);
  const auto key = [&](std::size_t nth) {
    return Key{streak.sensor, streak.session, streak.seqs[nth]};
  };
  for (std::size_t nth = 0; nth < (counts_by_one(streak) ? 1 : streak.count); ++nth)
    add_key(spans, key(nth));
  spans.back().greatest = std::max(spans.back().greatest, key(streak.count - 1));
}

Outline OutlineBuilder::finish() {
  Outline outline{.times = std::move(times_)};
  for (const Sensor& sensor : sensors_) {
    if (sensor.spans.size() < spans_per_sensor_max) {
      outline.keys.insert(outline.keys.end(), sensor.spans.begin(), sensor.spans.end());
      continue;
    }
    // Its keys are no count, so its gaps say nothing.
    outline.keys.push_back({std::ranges::min(sensor.spans, {}, &Outline::Keys::least).least,
                            std::ranges::max(sensor.spans, {}, &Outline::Keys::greatest).greatest});
  }
  return outline;
}

}  // namespace freezeframe::storage
