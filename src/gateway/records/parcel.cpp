#include "gateway/records/parcel.h"

#include <algorithm>

namespace freezeframe::gateway {

const SensorSplit::Halves& SensorSplit::halves_of(const SharedSensors& sensors) {
  const auto [entry, is_new] = halves_.try_emplace(sensors);
  if (!is_new || !sensors) return entry->second;
  std::set<SensorId> leaving;
  std::set<SensorId> staying;
  for (const SensorId sensor : *sensors) {
    std::set<SensorId>& half = leaves(sensor) ? leaving : staying;
    half.insert(half.end(), sensor);
  }
  return entry->second = {std::make_shared<const std::set<SensorId>>(std::move(leaving)),
                          std::make_shared<const std::set<SensorId>>(std::move(staying))};
}

bool SensorSplit::takes_none_of(const Parcel& parcel) {
  return parcel.sensors && halves_of(parcel.sensors).leaving->empty();
}

bool SensorSplit::takes_all_of(const Parcel& parcel) {
  return parcel.sensors && halves_of(parcel.sensors).staying->empty();
}

Parcel SensorSplit::begin_part_of(Parcel& parcel) {
  const Halves& halves = halves_of(parcel.sensors);
  parcel.sensors = halves.staying;
  return {.arrival = parcel.arrival,
          .drained = parcel.drained,
          .greatest_base = parcel.greatest_base,
          .has_untimed = parcel.has_untimed,
          .all_untimed = parcel.all_untimed,
          .left_at = parcel.left_at,
          .left_drained = parcel.left_drained,
          .left_came = parcel.left_came,
          .sensors = halves.leaving};
}

Parcel SensorSplit::share_unread(Parcel& parcel) {
  const auto those = [&](bool that_leave) {
    return [had = parcel.has, leaving = leaving_, that_leave](SensorId sensor) {
      return (!had || had(sensor)) && leaving->contains(sensor) == that_leave;
    };
  };
  Parcel part = begin_part_of(parcel);
  part.extent = parcel.extent;
  part.has = those(true);
  parcel.has = those(false);
  return part;
}

}  // namespace freezeframe::gateway
