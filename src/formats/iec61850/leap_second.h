// No frame of IEC 61850 marks a leap second. It shows only in the listener's clock, which steps
// back a second at the midnight that ends a month.
#pragma once

#include <optional>

#include "freezeframe/time.h"

namespace freezeframe::formats::iec61850 {

class LeapSecond {
 public:
  // The midnight that would end it, if a clock that shows this time has just stepped back for one.
  static std::optional<SensorTime> midnight_near(SensorTime time);

  // Takes the time of day, and how far that is ahead of a steady clock.
  void follow(SensorTime time, Duration lead) {
    if (lead != lead_) follow_step(time, lead);
  }

  // That of the last one.
  SensorTime midnight() const { return midnight_; }

  // Takes a time by the clock as it ran with that lead. Makes it the record's, and gives its flag.
  std::uint32_t place(SensorTime& time, Duration lead) const {
    return time < midnight_ ? place_before_midnight(time, lead) : 0;
  }

 private:
  void follow_step(SensorTime time, Duration lead);
  std::uint32_t place_before_midnight(SensorTime& time, Duration lead) const;

  std::optional<Duration> lead_;
  Duration stepped_lead_{};
  SensorTime midnight_ = SensorTime::min();
};

}  // namespace freezeframe::formats::iec61850
