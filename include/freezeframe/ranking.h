// Which sensors went furthest past a limit, such as those nearest to a fault.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct Deviation {
  std::string sensor;
  std::string channel;  // The one of that sensor that went furthest, or the expression.
  std::string unit;
  double value = 0;      // Its least or its greatest in the span.
  double deviation = 0;  // How far that is past the limit.
};

// The sensors that met a condition, such as "v? < 200" or "rms(Ia) > 2000", at any record in
// (from, to], the furthest first. It fails as a summary does, and with `usage` if the condition
// does not end in a comparison with a number.
Result<std::vector<Deviation>> rank_sensors(Reader& reader, Instant from, Instant to,
                                            const std::string& condition,
                                            const ReadOptions& options = {});

}  // namespace freezeframe
