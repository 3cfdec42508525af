// Merges new rows into a table that has one for each sensor.
#pragma once

#include <algorithm>
#include <numeric>

#include "freezeframe/records.h"

namespace freezeframe {

// The place of each sensor's latest row, by sensor. The first `sorted` rows are in that order.
inline std::vector<std::uint32_t> latest_rows(const Records& rows, std::size_t sorted) {
  std::vector<std::uint32_t> order(rows.size());
  std::iota(order.begin(), order.end(), 0);
  const auto before = [&](std::uint32_t a, std::uint32_t b) {
    if (rows.sensor[a] != rows.sensor[b]) return rows.sensor[a] < rows.sensor[b];
    return rows.rank(a) > rows.rank(b);
  };
  const auto added = order.begin() + static_cast<std::ptrdiff_t>(sorted);
  std::sort(added, order.end(), before);
  std::inplace_merge(order.begin(), added, order.end(), before);
  const auto same_sensor = [&](std::uint32_t a, std::uint32_t b) {
    return rows.sensor[a] == rows.sensor[b];
  };
  order.erase(std::unique(order.begin(), order.end(), same_sensor), order.end());
  return order;
}

}  // namespace freezeframe
