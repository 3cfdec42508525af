#include "query/window_counter.h"

namespace freezeframe::storage {
namespace {

// A rollup counts only numbers and bad records. So this is too few if every channel has a NaN.
std::uint64_t records_in(const RollupRow& rollup) {
  std::uint64_t most = 0;
  for (const RollupCell& cell : rollup.cells) most = std::max(most, cell.totals.count);
  return most + rollup.bad;
}

}  // namespace

void WindowCounter::cover(std::uint32_t window, const Coverage& piece) {
  std::vector<Coverage>& pieces = windows_[window].pieces;
  if (pieces.empty() || piece.stamps.least < pieces.back().stamps.least ||
      piece.stamps.least - pieces.back().stamps.greatest > step_max_) {
    pieces.push_back(piece);
  } else {
    pieces.back().extend(piece);
  }
}

void WindowCounter::add(std::uint32_t window, const Records& records, std::size_t from,
                        std::size_t to) {
  windows_[window].counts.records += to - from;
  windows_[window].counts.unlocked += count_unlocked(records, from, to);
  for (; from < to; ++from) cover(window, {{records.stamp[from], records.stamp[from]}});
}

void WindowCounter::add(std::uint32_t window, const RunColumns& run, std::size_t from,
                        std::size_t to) {
  windows_[window].counts.records += to - from;
  windows_[window].counts.unlocked += count_unlocked(run, from, to);
  cover(window, coverage_of(run, from, to));
}

void WindowCounter::add(std::uint32_t window, const SensorTotals& totals) {
  windows_[window].counts.records += totals.counts->records;
  windows_[window].counts.unlocked += totals.counts->unlocked;
  cover(window, *totals.coverage);
}

void WindowCounter::add(std::uint32_t window, const RollupRow& rollup) {
  windows_[window].counts.merge({.records = records_in(rollup),
                                 .first = rollup.from + 1ns,
                                 .last = rollup.to,
                                 .has_rollups = true});
}

void WindowCounter::add_late(std::uint32_t window, const Records& records, std::size_t from,
                             std::size_t to) {
  const auto [first, last] = std::ranges::minmax(std::span(records.stamp).first(to).subspan(from));
  windows_[window].counts.merge({.late = to - from, .first_late = first, .last_late = last});
}

void WindowCounter::add_late(std::uint32_t window, const RollupRow& rollup) {
  windows_[window].counts.merge({.late = records_in(rollup),
                                 .first_late = rollup.from + 1ns,
                                 .last_late = rollup.to,
                                 .has_rollups = true});
}

WindowCounts WindowCounter::finish(std::uint32_t window) {
  auto& [counts, pieces] = windows_[window];
  std::ranges::sort(pieces, {}, [](const Coverage& piece) { return piece.stamps.least; });
  Coverage whole;
  for (const Coverage& piece : pieces) whole.extend(piece);
  counts.first = std::min(counts.first, whole.stamps.least);
  counts.last = std::max(counts.last, whole.stamps.greatest);
  counts.longest_step = whole.longest_step;
  return counts;
}

}  // namespace freezeframe::storage
