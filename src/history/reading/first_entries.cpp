#include "history/reading/first_entries.h"

#include "history/reading/latest.h"
#include "history/reading/page.h"

namespace freezeframe::storage {

FirstEntries::FirstEntries(const LateEntries& entries)
    : entries_(entries.only(range_order(entries.records))) {}

// It goes back from the instant. Sensors that report together are then found in adjacent rows.
Records FirstEntries::latest(Instant at, const std::vector<SensorId>& sensors,
                             Instant revision) const {
  const Records& records = entries_.records;
  std::vector<bool> found(sensors.size());
  std::vector<std::uint32_t> rows;
  rows.reserve(sensors.size());
  auto row = static_cast<std::uint32_t>(std::ranges::upper_bound(records.stamp, at) -
                                        records.stamp.begin());
  for (std::size_t place = 0; rows.size() < sensors.size() && row-- > 0;) {
    place = place_of(sensors, records.sensor[row], place - 1);
    if (place == sensors.size() || sensors[place] != records.sensor[row] || found[place]) continue;
    if (!entries_.shows(row) || entries_.logged[row] > revision) continue;
    found[place] = true;
    rows.push_back(row);
  }
  std::ranges::reverse(rows);
  Records latest;
  latest.append(records, rows);
  return latest;
}

std::size_t FirstEntries::bytes() const {
  constexpr std::size_t bytes_of_columns = 65;
  return entries_.records.values.size() + entries_.size() * bytes_of_columns;
}

}  // namespace freezeframe::storage
