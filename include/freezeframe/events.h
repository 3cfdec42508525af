// The sequence of events: when a boolean changed, or a condition began or ended.
#pragma once

#include <string>

#include "freezeframe/catalog.h"

namespace freezeframe {

// It borrows from the read, and lasts as long as the call that it is given to.
struct Event {
  const Sensor* sensor = nullptr;  // As it was at the end of the span.
  const Channel* channel = nullptr;
  std::string_view condition;  // As it was given. Empty for the change of a boolean.
  bool begins = false;         // The condition holds, or the boolean is true, from here on.

  // Of the record that showed it.
  Instant stamp;
  SensorTime time;
  std::uint32_t flags = 0;
  double value = 0;
  ByteSpan stored;  // The value in its channel's own type.
};

}  // namespace freezeframe
