// How late a record can really have come. Its arrival is noted as the last reading of the clock,
// but the process may have been paused between that and taking it.
#pragma once

#include <deque>

#include "base/host.h"

namespace freezeframe::gateway {

class ArrivalTimes {
 public:
  // At each reading of the clock, with the number of records that have been offered so far.
  void on_reading(Uptime now, Instant clock, std::uint64_t offered);

  // The most that the clock can have shown when the record was taken, and no more than it shows
  // now.
  Instant clock_by(Uptime noted) const;

 private:
  // From one reading to the next, with records taken in between.
  struct LongTurn {
    Uptime from;
    Uptime to;
  };

  std::deque<LongTurn> long_turns_;
  Uptime read_at_ = never;
  Instant clock_;
  std::uint64_t offered_ = 0;
  Uptime set_back_at_ = long_ago;
};

}  // namespace freezeframe::gateway
