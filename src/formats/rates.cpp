#include "formats/rates.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace freezeframe::formats {
namespace {

using namespace std::chrono_literals;

// So many steps running show a rate. Lost reports are not so regular.
constexpr std::size_t steady_min = 8;

double seconds_in(Duration span) { return std::chrono::duration<double>(span).count(); }

// From each time to the next that differs.
class Steps {
 public:
  explicit Steps(const Recording& recording) {
    std::int64_t divisor = 0;
    for (std::size_t row = 1; row < recording.size(); ++row) {
      const Duration step = recording.times[row] - recording.times[row - 1];
      if (step <= 0s) continue;
      if (all.empty() || step != all.back()) divisor = std::gcd(divisor, step.count());
      shortest_ = std::min(shortest_, step);
      all.push_back(step);
      ends.push_back(recording.times[row]);
    }
    if (const Duration unit(divisor); unit == 100us || unit == 1ms || unit == 10ms) unit_ = unit;
    for (Duration less = 1ms; less < 4ms && unit_ == 1ms; less += 1ms) {
      if (recurs(less, less + 1ms) && recurs(less + 1ms, less)) rounded_.push_back(less);
    }
    is_coarse = std::ranges::count(rounded_, 1ms) > 0;
  }

  // Times that are rounded to a unit take steps of two lengths, which differ by that unit.
  bool are_alike(Duration one, Duration other) const {
    const Duration less = std::min(one, other);
    return is_about(seconds_in(one), seconds_in(other)) ||
           (std::chrono::abs(one - other) == unit_ &&
            ((less == shortest_ && less > unit_) || std::ranges::count(rounded_, less) > 0));
  }

  // A step of one length may then be of either rate.
  bool has_two_rounded_rates() const { return rounded_.size() > 1; }

  std::vector<Duration> all;
  std::vector<SensorTime> ends;
  bool is_coarse = false;  // Those are one unit and two.

 private:
  // Whether the one comes among the other at even intervals, as only rounding makes it.
  bool recurs(Duration rare, Duration usual) const {
    std::vector<std::ptrdiff_t> intervals;
    // One that a loss has cut short does not count.
    for (std::ptrdiff_t since = 0; const Duration step : all) {
      if (step == rare && since > 0) intervals.push_back(since);
      since = step == rare ? 0 : step == usual && since >= 0 ? since + 1 : -1;
    }
    if (intervals.size() < steady_min) return false;
    std::ranges::sort(intervals);
    const std::size_t few = intervals.size() / 8;
    // The rate in use that is nearest to 1,000 a second, 960, has 23 between, give or take a tie.
    return intervals.rbegin()[few] - intervals[few] <= 2 && intervals[few] <= 23;
  }

  Duration unit_{};
  Duration shortest_ = Duration::max();
  std::vector<Duration> rounded_;  // The lesser of each two steps that recur among each other.
};

struct Run {
  Duration step;  // Its first.
  SensorTime from;
  SensorTime to;
  Duration total{};
  Duration longest{};
  std::size_t count = 0;
  Duration shortest = step;

  bool takes(Duration next, const Steps& steps) const {
    return steps.are_alike(next, step) &&
           (!steps.has_two_rounded_rates() ||
            steps.are_alike(std::min(next, shortest), std::max(next, longest)));
  }

  void add(const Run& more) {
    to = more.to;
    total += more.total;
    longest = std::max(longest, more.longest);
    count += more.count;
    shortest = std::min(shortest, more.shortest);
  }
};

// Neighbours at one rate are joined.
std::vector<Run> steady_runs(const Steps& steps) {
  std::vector<Run> runs;
  for (std::size_t next = 0; next < steps.all.size();) {
    Run run{steps.all[next], steps.ends[next] - steps.all[next]};
    for (; next < steps.all.size() && run.takes(steps.all[next], steps); ++next)
      run.add({.step = steps.all[next],
               .to = steps.ends[next],
               .total = steps.all[next],
               .longest = steps.all[next],
               .count = 1});
    if (!runs.empty() && runs.back().takes(run.step, steps) &&
        (!steps.has_two_rounded_rates() ||
         (runs.back().takes(run.shortest, steps) && runs.back().takes(run.longest, steps)))) {
      runs.back().add(run);
    } else if (run.count >= steady_min) {
      runs.push_back(run);
    }
  }
  return runs;
}

}  // namespace

bool is_about(double one, double other) { return std::abs(one - other) <= other / 4; }

double usual_rate(const Recording& recording) {
  Steps steps(recording);
  std::vector<Duration>& all = steps.all;
  if (all.size() < 2) return 0;
  Duration slowest{};
  std::size_t steady = 0;
  double least_rate = HUGE_VAL;
  for (const Run& run : steady_runs(steps)) {
    slowest = std::max(slowest, run.step);
    steady += run.count;
    least_rate = std::min(least_rate, static_cast<double>(run.count) / seconds_in(run.total));
  }
  const auto middle = all.begin() + std::ssize(all) / 2;
  std::ranges::nth_element(all, middle);
  const Duration median = *middle;
  const auto even =
      std::ranges::count_if(all, [&](Duration step) { return steps.are_alike(step, median); });
  if (2 * std::max<std::size_t>(even, steady) <= all.size()) return 0;
  // The mean of the steps near the usual one: gaps do not count, and times cut to a millisecond (16
  // and 17 ms at 60 a second) even out.
  const Duration usual = slowest > median && !steps.are_alike(slowest, median) ? slowest : median;
  std::erase_if(all, [&](Duration step) { return !steps.are_alike(step, usual); });
  const double rate =
      steps.has_two_rounded_rates() && steady > 0
          ? least_rate
          : static_cast<double>(all.size()) / seconds_in(std::reduce(all.begin(), all.end()));
  return std::abs(rate - std::round(rate)) < rate / 1000 ? std::round(rate) : rate;
}

bool keeps_to(const Recording& recording, double rate) {
  return std::ranges::all_of(Steps(recording).all, [&](Duration step) {
    return std::abs(seconds_in(step) * rate - 1) < 0.5;
  });
}

std::vector<Paced> paces_of(const Recording& recording) {
  std::vector<Paced> paces;
  for (const Run& run : steady_runs(Steps(recording))) {
    const Duration period = run.total / static_cast<std::int64_t>(run.count);
    paces.push_back(
        {as_instant(run.from), as_instant(run.to), std::max(period + period / 2, run.longest)});
  }
  return paces;
}

bool may_hide_a_loss(const Recording& recording) { return Steps(recording).is_coarse; }

}  // namespace freezeframe::formats
