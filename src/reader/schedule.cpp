#include "reader/schedule.h"

#include <cmath>

#include "base/fail.h"
#include "base/host.h"
#include "reader/timing.h"

namespace freezeframe::reads {
namespace {

constexpr double rate_min = 1.0 / 86'400;
constexpr double rate_max = 1'000;

// a * b / c, rounded down.
std::int64_t scaled(std::int64_t a, std::int64_t b, std::int64_t c) {
  const __int128 product = static_cast<__int128>(a) * b;
  return static_cast<std::int64_t>(product / c - (product % c < 0 ? 1 : 0));
}

}  // namespace

ReportSchedule::ReportSchedule(std::int64_t reports, Duration span)
    : reports_(reports),
      span_(span),
      margin_(std::min(timing::schedule_margin_max, span / reports / 4)) {}

Result<ReportSchedule> ReportSchedule::of(double rate) {
  if (!(rate >= rate_min && rate <= rate_max)) {
    return fail(ErrorCode::usage, "a rate must be from one a day to {} a second, not {}", rate_max,
                rate);
  }
  // One report in so many seconds, such as 0.333, cannot be written exactly.
  const double seconds = std::round(1 / rate);
  if (rate < 1 && std::abs(seconds * rate - 1) < 2e-3) {
    return ReportSchedule(1, std::chrono::seconds(std::llround(seconds)));
  }
  constexpr std::chrono::seconds span(1'000'000);
  return ReportSchedule(std::llround(rate * span.count()), span);
}

Instant ReportSchedule::time_of(std::int64_t report) const {
  return Instant(Duration(scaled(report, span_.count(), reports_)));
}

std::int64_t ReportSchedule::first_after(Instant time) const {
  const std::int64_t next = scaled(time.time_since_epoch().count(), reports_, span_.count()) + 1;
  return time_of(next) > time ? next : next + 1;
}

}  // namespace freezeframe::reads
