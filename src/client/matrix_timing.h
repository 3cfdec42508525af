// Which rows of a matrix show a record of one sensor.
#pragma once

#include "freezeframe/catalog.h"
#include "reader/schedule.h"

namespace freezeframe {

class MatrixTiming {
 public:
  // No row shows a record that is stamped further past its time.
  static constexpr Duration reach = std::chrono::milliseconds(1) - Duration(1);

  MatrixTiming(const reads::ReportSchedule& rows, const Sensor& sensor);

  // Rows show the record from this time on, until the next record's.
  Instant shown_from(Instant stamp, std::uint32_t flags) const {
    return (flags & flag::lifted) == 0 ? stamp - pace_at(stamp).rounding : time_of_effect(stamp);
  }

  // A gap follows that record unless the next comes within this.
  Duration step_max(Instant stamp) const { return pace_at(stamp).step_max; }

  // Each of the rest gives the time from which rows are NaN, or `end_of_time`.

  // The record keeps its own row, unless another report was due by then.
  Instant end_before_gap(Instant stamp, std::uint32_t flags) const;

  Instant end_before(Instant next, Instant stamp, std::uint32_t flags) const {
    return next - stamp <= step_max(stamp) ? end_of_time : end_before_gap(stamp, flags);
  }

  // The sensor has no later record up to `known_through`. If a report is overdue by then, it is not
  // yet known to be missed, but the one before must not pass for it.
  Instant end_of_last(Instant known_through, Instant stamp, std::uint32_t flags) const;

  // The same, in an archive whose last record is at `last`.
  Instant end_in_archive(Instant last, Instant stamp, std::uint32_t flags) const;

 private:
  // How the sensor reports in [from, to).
  struct Pace {
    Instant from;
    Instant to;
    Duration step_max = Duration::max();
    Duration period = Duration::max();
    Duration due_after = Duration::max();  // The period, less any rounding.
    // By so much it may have rounded a time up.
    Duration rounding = reads::ReportSchedule::same_instant;
  };

  Pace pace_with(Duration step_max) const;
  const Pace& pace_at(Instant stamp) const {
    for (const Pace& pace : other_paces_) {
      if (pace.from <= stamp && stamp < pace.to) return pace;
    }
    return usual_pace_;
  }
  Instant time_of_effect(Instant stamp) const;

  reads::ReportSchedule rows_;
  Pace usual_pace_;
  std::vector<Pace> other_paces_;  // A recording may have had several rates.
  // How far past a report's time a subscription at the sensor's rate takes its picture.
  std::optional<Duration> picture_margin_;
};

}  // namespace freezeframe
