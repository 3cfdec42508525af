// Finding a sensor in a sorted list, which is done several times for every record.
#pragma once

#include <cstddef>
#include <functional>

#include "freezeframe/ids.h"

namespace freezeframe {

// Its place, or where it would go. Batches often list their sensors in order, so `guess` is tried
// first; and ids often have no gaps, so that is tried next. Real traffic is in neither order, and a
// search that branched would then mispredict every other step.
template <class Items, class IdOf = std::identity>
[[gnu::always_inline]] inline std::size_t place_of(const Items& items, SensorId sensor,
                                                   std::size_t guess, IdOf id_of = {}) {
  const auto id_at = [&](std::size_t place) { return std::invoke(id_of, items[place]); };
  const auto is_at = [&](std::size_t place) {
    return place < items.size() && id_at(place) == sensor;
  };
  if (is_at(guess)) return guess;
  if (items.empty()) return 0;
  guess = raw(sensor) - raw(id_at(0));
  if (is_at(guess)) return guess;
  std::size_t first = 0;
  for (std::size_t left = items.size(); left > 1; left -= left / 2) {
    first += id_at(first + left / 2 - 1) < sensor ? left / 2 : 0;
  }
  return first + (id_at(first) < sensor ? 1 : 0);
}

template <class Sensors>
[[gnu::always_inline]] inline bool is_among(const Sensors& sensors, SensorId sensor) {
  if (sensors.empty() || sensor < sensors.front() || sensor > sensors.back()) return false;
  return sensors[place_of(sensors, sensor, 0)] == sensor;
}

}  // namespace freezeframe
