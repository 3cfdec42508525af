// A source that works out some records' times from the gateway's clock.
#pragma once

#include "freezeframe/offer.h"

namespace freezeframe::gateway {

// The tickets of such records. They are stored in the spool, and no count of a caller's gets there.
constexpr std::uint64_t second_is_the_gateways = 0xC10C'5EC0'9D3A'71B5;
constexpr std::uint64_t time_is_the_gateways = second_is_the_gateways + 2;

// A clock that is off by less puts no prompt sample in another second.
constexpr Duration harmless_error_max = std::chrono::milliseconds(400);

// The sensor's records with stamps in [from, to] may have wrong times.
struct ClockDoubt {
  SensorId sensor{};
  Instant from;
  Instant to;
  Life life{};  // Of the dataset that has the sensor.
};

// The gateway calls these on its own thread, between polls.
class ClockedSource : public Source {
 public:
  // Called as the source is added, and again when the nodes have confirmed the clock.
  virtual void on_clock(bool is_confirmed) = 0;

  // The source sees to it that the catalogue gets them.
  virtual void on_doubts(std::span<const ClockDoubt> doubts) = 0;

  // Whether all that it has been given would outlast a kill.
  virtual bool has_kept_doubts() = 0;
};

}  // namespace freezeframe::gateway
