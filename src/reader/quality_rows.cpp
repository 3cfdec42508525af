#include "reader/quality_rows.h"

#include <algorithm>
#include <utility>

namespace freezeframe::reads {
namespace {

using Count = std::optional<std::uint64_t>;

Count sum_if_both(Count a, Count b) { return a && b ? Count(*a + *b) : std::nullopt; }
Count sum_if_either(Count a, Count b) {
  return a || b ? Count(a.value_or(0) + b.value_or(0)) : std::nullopt;
}

bool is_worse(const QualityRow& a, const QualityRow& b) {
  if (a.good_percent != b.good_percent) return a.good_percent < b.good_percent;
  const auto faults = [](const QualityRow& row) {
    return std::tuple(row.unlocked, row.longest_gap, row.late, row.flat.size());
  };
  return faults(a) != faults(b) ? faults(a) > faults(b) : a.name < b.name;
}

}  // namespace

void add_counts(QualityRow& sum, const QualityRow& part) {
  sum.expected = sum_if_either(sum.expected, part.expected);
  sum.received += part.received;
  sum.late = sum_if_both(sum.late, part.late);
  sum.bad += part.bad;
  sum.unlocked = sum_if_both(sum.unlocked, part.unlocked);
  sum.longest_gap = sum.longest_gap && part.longest_gap
                        ? std::max(sum.longest_gap, part.longest_gap)
                        : std::nullopt;
}

void QualityRows::add(std::size_t window, const Sensor& sensor, QualityRow row) {
  row.name = sensor.name;
  row.from = edges_[window];
  row.to = edges_[window + 1];
  const std::uint64_t came = row.received + row.late.value_or(0);
  if (row.expected && row.late) row.missing = *row.expected - std::min(*row.expected, came);
  const std::uint64_t due = row.expected.value_or(came);
  const std::uint64_t good = std::min(due, row.received - std::min(row.received, row.bad));
  auto& [sums, places] = windows_[window];
  if (by_.empty()) return sums.push_back({std::move(row), due, good});

  const auto tag = std::ranges::find(sensor.tags, by_, &Tag::key);
  row.name = tag != sensor.tags.end() ? tag->value : "";
  for (std::string& channel : row.flat) channel.insert(0, sensor.name + '/');
  const auto [place, is_first] = places.try_emplace(row.name, sums.size());
  if (is_first) return sums.push_back({std::move(row), due, good});
  Sum& sum = sums[place->second];
  add_counts(sum.row, row);
  sum.row.missing = sum_if_either(sum.row.missing, row.missing);
  std::ranges::move(row.flat, std::back_inserter(sum.row.flat));
  ++sum.row.sensors;
  sum.due += due;
  sum.good += good;
}

std::vector<QualityRow> QualityRows::take() {
  std::vector<QualityRow> rows;
  for (Window& window : windows_) {
    const std::ptrdiff_t first = std::ssize(rows);
    for (auto& [row, due, good] : std::exchange(window, {}).sums) {
      if (good < due) row.good_percent = 100 * static_cast<double>(good) / static_cast<double>(due);
      rows.push_back(std::move(row));
    }
    std::sort(rows.begin() + first, rows.end(), is_worse);
  }
  return rows;
}

}  // namespace freezeframe::reads
