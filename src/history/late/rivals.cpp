#include "history/late/rivals.h"

#include <algorithm>

namespace freezeframe::storage {
namespace {

Key key_of(const Records& records, std::size_t row) {
  return {records.sensor[row], records.session[row], records.seq[row]};
}

}  // namespace

Rivals::Rivals(const Records& records, std::span<const std::uint32_t> rows, bool widely)
    : records_(records), rows_(rows), widely_(widely) {
  for (const std::uint32_t row : rows) {
    if (!may_give_way(row)) continue;
    const auto place = std::ranges::lower_bound(sensors_, records.sensor[row]);
    if (place == sensors_.end() || *place != records.sensor[row])
      sensors_.insert(place, records.sensor[row]);
    span_.least = std::min(span_.least, records.stamp[row] - reach());
    span_.greatest = std::max(span_.greatest, records.stamp[row] + reach());
  }
}

// A row of a leap second is not stamped at its time, so expiry could not tell its rival.
bool Rivals::may_give_way(std::uint32_t row) const {
  const Key key = key_of(records_, row);
  if (!widely_) return gives_way(key);
  return gives_way_widely(key) &&
         records_.stamp[row].time_since_epoch() == records_.time[row].time_since_epoch();
}

std::vector<SensorId> Rivals::sensors_in(const Outline& outline) const {
  std::vector<SensorId> found;
  for (const Outline::Keys& keys : outline.keys) {
    const SensorId sensor = keys.least.sensor;
    if (is_amendment(keys.least) || (!found.empty() && found.back() == sensor)) continue;
    if (std::ranges::binary_search(sensors_, sensor) &&
        outline.times_of(sensor).meets(span_.least, span_.greatest))
      found.push_back(sensor);
  }
  return found;
}

void Rivals::add(const Records& found, std::span<const std::uint32_t> rows) {
  for (const std::uint32_t row : rows) {
    if (!is_amendment(key_of(found, row)))
      rivals_.push_back({found.sensor[row], found.time[row], found.stamp[row]});
  }
}

// The stamps must be near too, so that the answer does not depend on the span that was searched.
bool Rivals::has_rival(std::uint32_t row) const {
  if (rivals_.empty() || !may_give_way(row)) return false;
  const SensorId sensor = records_.sensor[row];
  const SensorTime time = records_.time[row];
  const Duration within = tolerance_of(key_of(records_, row), Instant(time.time_since_epoch()));
  const auto first =
      std::ranges::upper_bound(rivals_, Report{sensor, time - within, Instant::max()});
  const auto end = std::ranges::lower_bound(rivals_, Report{sensor, time + within, Instant::min()});
  return std::any_of(first, end, [&](const Report& rival) {
    return std::chrono::abs(rival.stamp - records_.stamp[row]) < reach();
  });
}

std::vector<std::uint32_t> Rivals::standing() {
  std::ranges::sort(rivals_);
  std::vector<std::uint32_t> rows;
  std::ranges::copy_if(rows_, std::back_inserter(rows),
                       [this](std::uint32_t row) { return !has_rival(row); });
  return rows;
}

}  // namespace freezeframe::storage
