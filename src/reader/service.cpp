#include "reader/service.h"

#include <cmath>

#include "reader/gaps.h"
#include "reader/paces_tag.h"

namespace freezeframe::reads {
namespace {

// A device rounds its times, often to the microsecond.
constexpr long double rounding_nanos = 2000;

Instant first_in(const WindowCounts& counts) { return std::min(counts.first, counts.first_late); }
Instant last_in(const WindowCounts& counts) { return std::max(counts.last, counts.last_late); }
bool has_records(const WindowCounts& counts) { return counts.records + counts.late > 0; }

}  // namespace

Service::Service(const Sensor& sensor, std::span<const Instant> edges)
    : windows(edges.size() - 1),
      edges_(edges),
      rate_(step_max_of(sensor) != any_step && paces_in(sensor.tags).empty() ? sensor.timing.rate
                                                                             : 0),
      step_max_(step_max_of(sensor)) {}

void Service::begin() {
  if (earlier) began = edges_.front();
  Instant phase = earlier.value_or(Instant());
  for (const WindowCounts& counts : windows) {
    phases_.push_back(phase);
    if (!has_records(counts)) continue;
    if (!counts.has_rollups) phase = last_in(counts);
    // Half a period early, so that the first record is itself expected.
    const bool is_exact = is_regular() && !counts.has_rollups;
    began = std::min(began, first_in(counts) - (is_exact ? step_max_ / 3 : 1ns));
  }
}

Instant Service::last_record() const {
  Instant last = earlier.value_or(beginning_of_time);
  for (const WindowCounts& counts : windows) last = std::max(last, last_in(counts));
  return last;
}

Hold Service::in_service(std::size_t window) const {
  return {std::max(began, edges_[window]), std::min(ended, edges_[window + 1])};
}

bool Service::has(std::size_t window) const {
  const auto [from, to] = in_service(window);
  return from < to || has_records(windows[window]);
}

// Reports are counted from the window's own first and last records, so that neither the sensor's
// phase nor a slow drift of it shows as a missing record.
std::uint64_t Service::expected(std::size_t window) const {
  const auto [from, to] = in_service(window);
  if (from >= to) return 0;
  const WindowCounts& counts = windows[window];
  const bool is_pinned = has_records(counts) && !counts.has_rollups;
  const Instant first = is_pinned ? first_in(counts) : phases_[window];
  const Instant last = is_pinned ? last_in(counts) : phases_[window];
  const auto periods_in = [this](Duration span) { return span.count() * (rate_ / 1e9L); };
  const auto due_within = [&](Duration span) {
    return std::floor(periods_in(span) + std::min(rounding_nanos * rate_ / 1e9L, 0.01L));
  };
  long double before = due_within(from - first);
  if (is_pinned && first > from) before = std::min(before, -1.0L);
  const long double due = due_within(to - last) + std::round(periods_in(last - first)) - before;
  return static_cast<std::uint64_t>(std::clamp(due, 0.0L, 0x1p62L));
}

Duration Service::longest_gap(std::size_t window) const {
  const auto [from, to] = in_service(window);
  if (from >= to) return {};
  const WindowCounts& counts = windows[window];
  const Duration longest =
      counts.records == 0 ? to - from
                          : std::max({counts.first - from, counts.longest_step, to - counts.last});
  return longest > step_max_ ? longest : Duration();
}

}  // namespace freezeframe::reads
