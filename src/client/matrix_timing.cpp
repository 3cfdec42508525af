#include "client/matrix_timing.h"

#include "reader/gaps.h"
#include "reader/paces_tag.h"
#include "wire/query.h"

namespace freezeframe {
namespace {

using reads::ReportSchedule;

// Each cause in a chain lifts a stamp by a nanosecond.
constexpr Duration lift_max = std::chrono::nanoseconds(999);

}  // namespace

MatrixTiming::MatrixTiming(const ReportSchedule& rows, const Sensor& sensor) : rows_(rows) {
  const Duration step_max = reads::step_max_of(sensor);
  if (step_max == any_step) {
    picture_margin_ = rows.margin();
    return;
  }
  usual_pace_ = pace_with(step_max);
  for (const Paced& paced : paces_in(sensor.tags)) {
    Pace& pace = other_paces_.emplace_back(pace_with(paced.step_max));
    pace.from = paced.from;
    pace.to = paced.to;
  }
  if (const auto own = ReportSchedule::of(sensor.timing.rate)) picture_margin_ = own->margin();
}

MatrixTiming::Pace MatrixTiming::pace_with(Duration step_max) const {
  const Duration period = step_max / 3 * 2;
  const bool rounds = period * ReportSchedule::rounding_rate_max >= std::chrono::seconds(1);
  return {.step_max = step_max,
          .period = period,
          .due_after = period - std::min(reach, period / 4),
          .rounding = rounds ? rows_.margin() : std::min(ReportSchedule::same_instant, period / 4)};
}

// A result that has a subscription's picture as its cause is stamped just after that picture. It
// belongs in the row of the measurements that it came from.
Instant MatrixTiming::time_of_effect(Instant stamp) const {
  const Instant plain = stamp - pace_at(stamp).rounding;
  if (!picture_margin_) return plain;
  const Instant report = stamp - *picture_margin_;
  const Instant row = rows_.time_of(rows_.first_after(report) - 1);
  return report - row <= lift_max ? row : plain;
}

Instant MatrixTiming::end_before_gap(Instant stamp, std::uint32_t flags) const {
  const Pace& pace = pace_at(stamp);
  if (pace.period == Duration::max()) return end_of_time;
  const Instant own_row = rows_.time_of(rows_.first_after(shown_from(stamp, flags) - Duration(1)));
  return std::min(own_row + Duration(1), stamp + pace.due_after);
}

Instant MatrixTiming::end_of_last(Instant known_through, Instant stamp, std::uint32_t flags) const {
  const Pace& pace = pace_at(stamp);
  const Duration age = known_through - stamp;
  if (age > pace.step_max) return end_before_gap(stamp, flags);
  return age >= pace.period ? stamp + pace.due_after : end_of_time;
}

Instant MatrixTiming::end_in_archive(Instant last, Instant stamp, std::uint32_t flags) const {
  const Instant own = end_before_gap(stamp, flags);
  if (own == end_of_time || last - stamp > step_max(stamp)) return own;
  return std::max(own, std::min(last + Duration(1), stamp + pace_at(stamp).due_after));
}

}  // namespace freezeframe
