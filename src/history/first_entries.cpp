#include "history/first_entries.h"

#include <numeric>

#include "history/latest.h"
#include "history/page.h"

namespace freezeframe::storage {

// A counting sort by sensor, which keeps each one's rows in the order of a range.
FirstEntries::FirstEntries(const LateEntries& entries) {
  if (entries.empty()) return;
  const std::vector<SensorId>& ids = entries.records.sensor;
  for (const SensorId id : ids) {
    const auto place = sensors_.begin() + static_cast<std::ptrdiff_t>(place_of(sensors_, id, 0));
    if (place == sensors_.end() || *place != id) sensors_.insert(place, id);
  }
  ends_.resize(sensors_.size());
  for (const SensorId id : ids) ++ends_[place_of(sensors_, id, 0)];
  std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
  std::vector<std::uint32_t> order(ids.size());
  for (const std::uint32_t row : range_order(entries.records)) {
    order[ends_[place_of(sensors_, ids[row], 0)]++] = row;
  }
  entries_ = entries.only(order);
}

Records FirstEntries::latest(Instant at, const std::vector<SensorId>& sensors,
                             Instant revision) const {
  const std::vector<Instant>& times = entries_.records.stamp;
  std::vector<std::uint32_t> rows;
  for (const SensorId sensor : sensors) {
    const std::size_t place = place_of(sensors_, sensor, 0);
    if (place == sensors_.size() || sensors_[place] != sensor) continue;
    const std::uint32_t first = place > 0 ? ends_[place - 1] : 0;
    auto row = static_cast<std::uint32_t>(
        std::upper_bound(times.begin() + first, times.begin() + ends_[place], at) - times.begin());
    while (row > first && (!entries_.shows(row - 1) || entries_.logged[row - 1] > revision)) --row;
    if (row > first) rows.push_back(row - 1);
  }
  Records found;
  found.append(entries_.records, rows);
  return found;
}

std::size_t FirstEntries::bytes() const {
  constexpr std::size_t bytes_of_columns = 65;
  return entries_.records.values.size() + entries_.size() * bytes_of_columns;
}

}  // namespace freezeframe::storage
