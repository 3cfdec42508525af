#include "import/coarse_times.h"

#include <algorithm>
#include <cmath>

#include "wire/amendment_keys.h"

namespace freezeframe {
namespace {

using Nanos = std::chrono::duration<long double, std::nano>;

// From zero up to the period.
Nanos phase_of(Duration since, Nanos period) {
  return Nanos(since) - period * std::floor(Nanos(since) / period);
}

// Rows that were rounded are at uneven steps, or else several share each time.
bool are_whole_periods_apart(const formats::Recording& recording, Nanos period) {
  return 3 * formats::count_shared_times(recording) < recording.size() &&
         std::ranges::all_of(recording.times, [&](SensorTime time) {
           const Nanos phase = phase_of(time - recording.times.front(), period);
           return std::min(phase, period - phase) <= same_report_within;
         });
}

}  // namespace

Duration rounding_of_reports(const formats::Recording& recording, Duration unit, double rate,
                             std::optional<SensorTime> report) {
  if (rate == 0)
    return report && report->time_since_epoch() % unit != Duration() ? unit : Duration();
  const Nanos period(1e9L / rate);
  if (!are_whole_periods_apart(recording, period)) return unit;
  if (!report) return {};
  // Every row is then as far from its report as the others are. A report that is a unit or more
  // past a row was not cut to it, and one that is just short of the next was rounded to that.
  const Nanos phase = phase_of(*report - recording.times.front(), period);
  const bool may_be_cut = phase < unit && phase < period * 0.99L;
  return std::chrono::round<Duration>(may_be_cut ? phase
                                                 : std::min<Nanos>(period - phase, unit / 2));
}

}  // namespace freezeframe
