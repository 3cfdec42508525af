// The instants of a subscription: one for each report of devices that report on the second.
#pragma once

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe::reads {

// Reports are numbered from the one at the start of 1970.
class ReportSchedule {
 public:
  // Reports a second. A faster device's times could not be rounded to the millisecond.
  static constexpr double rounding_rate_max = 250;

  // Those of any device, or of a frame or a file, may be rounded to the microsecond.
  static constexpr Duration same_instant = std::chrono::microseconds(1);

  // `rate` is in reports a second.
  static Result<ReportSchedule> of(double rate);

  // When the report is nominally made.
  Instant time_of(std::int64_t report) const;

  // Where its picture is taken. A device may round its time up, by as much as a millisecond, so
  // that is a little later.
  Instant instant_of(std::int64_t report) const { return time_of(report) + margin_; }

  Duration margin() const { return margin_; }

  std::int64_t first_after(Instant time) const;

 private:
  ReportSchedule(std::int64_t reports, Duration span);

  std::int64_t reports_;  // In each `span_`.
  Duration span_;
  Duration margin_;
};

}  // namespace freezeframe::reads
