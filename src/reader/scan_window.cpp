#include "reader/scan_window.h"

#include <numeric>

#include "history/blocks/pages.h"
#include "history/reading/page.h"

namespace freezeframe::reads {
namespace {

constexpr std::size_t samples_per_window = 32;
constexpr std::size_t samples_per_page_min = 8;

// Past every record.
const RangePosition& last_position() {
  static const RangePosition last = storage::position_through(Instant::max());
  return last;
}

// One record of each so many, as they lie. The place among those varies, or else runs of equal
// length would all give the same stamp.
std::vector<Instant> samples_of(const ScanPage& page, std::size_t count) {
  const std::size_t step = std::max<std::size_t>(page.records_in_runs / count, 1);
  std::vector<Instant> samples;
  const auto next_row = [&] {
    constexpr std::size_t scatter = 2654435761;
    return samples.size() * step + (samples.size() + 1) * scatter % step;
  };
  storage::RunColumns columns;
  for (std::size_t first = 0; const storage::SensorRun& run : page.runs) {
    const std::size_t end = first + run.count;
    // A run that is malformed fails its window.
    if (next_row() < end && !storage::get_stamps(run, columns)) break;
    while (next_row() < end) samples.push_back(columns.stamp(next_row() - first));
    first = end;
  }
  std::ranges::sort(samples);
  return samples;
}

}  // namespace

bool ScanWindow::has_only_runs() const {
  return std::ranges::all_of(parts, [](const Part& part) { return part.page->has_runs(); });
}

// A run is decoded from its start for each window that it is in. Were every group's page to end a
// window, each run would be in as many as there are groups. So a window reaches into second pages.
bool WindowCutter::wants(std::size_t group) const {
  const auto& [pages, has_ended] = groups_[group];
  if (has_ended || pages.empty()) return !has_ended;
  return groups_.size() > 1 && reached_ && pages.size() == 1 && pages.front().page->has_runs();
}

void WindowCutter::add(std::size_t group, std::shared_ptr<const ScanPage> page) {
  groups_[group].has_ended = page->is_last;
  groups_[group].pages.push_back({std::move(page)});
}

bool WindowCutter::is_done() const {
  return std::ranges::all_of(
      groups_, [](const Group& group) { return group.has_ended && group.pages.empty(); });
}

RangePosition WindowCutter::reach() const {
  RangePosition least = last_position();
  for (const Group& group : groups_) {
    if (!group.has_ended) least = std::min(least, group.pages.back().page->through);
  }
  return least;
}

// To about `records_max_` of the runs' records. Those of other pages are limited by their number.
RangePosition WindowCutter::shortened(RangePosition through) {
  std::size_t records = 0;
  for (const Group& group : groups_) {
    for (const OpenPage& open : group.pages) records += open.page->records_in_runs;
  }
  if (records <= records_max_) return through;
  std::vector<std::pair<Instant, std::size_t>> samples;
  for (Group& group : groups_) {
    for (auto& [page, next, own] : group.pages) {
      const std::size_t wanted = page->records_in_runs * samples_per_window / records_max_;
      if (own.empty()) own = samples_of(*page, std::max(wanted, samples_per_page_min));
      const Instant after = std::max(page->after, reached_.value_or(page->after)).stamp.instant;
      for (const Instant stamp : own) {
        if (stamp > after && stamp < through.stamp.instant)
          samples.emplace_back(stamp, page->records_in_runs / own.size());
      }
    }
  }
  std::ranges::sort(samples);
  std::size_t left = 0;
  for (const auto& [stamp, weight] : samples) left += weight;
  // Windows of equal size leave no sliver at the end.
  const std::size_t wanted = left / (left / records_max_ + 1);
  for (std::size_t taken = 0; const auto& [stamp, weight] : samples) {
    if (wanted < left && (taken += weight) >= wanted) return storage::position_through(stamp);
  }
  return through;
}

void WindowCutter::add_part(OpenPage& open, ScanWindow& window) const {
  const ScanPage& page = *open.page;
  if (page.has_runs()) {
    if (page.after >= window.through) return;
    window.parts.push_back({open.page});
    const auto count_through = [&](RangePosition position) {
      return std::ranges::upper_bound(open.samples, position.stamp.instant) - open.samples.begin();
    };
    const std::size_t within = count_through(window.through) - count_through(window.after);
    window.likely_records += page.records_in_runs * (within + 1) / (open.samples.size() + 1);
    return;
  }
  std::size_t end = page.records.size();
  for (std::size_t least = open.next.row; window.through < page.through && least < end;) {
    const std::size_t middle = std::midpoint(least, end);
    if (RangePosition{page.records.stamp(middle), page.records.key(middle)} <= window.through) {
      least = middle + 1;
    } else {
      end = middle;
    }
  }
  const std::size_t count = end - open.next.row;
  if (count == 0) return;
  window.parts.push_back({open.page, open.next, count});
  window.likely_records += count;
  open.next = {end, open.next.values + page.records.size_of_values(open.next.row, count)};
}

ScanWindow WindowCutter::cut() {
  ScanWindow window{.after = reached_.value_or(storage::position_through(Instant::min())),
                    .through = shortened(reach()),
                    .needs_order = needs_order_};
  for (Group& group : groups_) {
    for (OpenPage& open : group.pages) add_part(open, window);
    while (!group.pages.empty() && group.pages.front().page->through <= window.through)
      group.pages.pop_front();
  }
  reached_ = window.through;
  return window;
}

}  // namespace freezeframe::reads
