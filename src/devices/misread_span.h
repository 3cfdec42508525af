// A span in which a gateway has stored values or times that may be wrong.
#pragma once

#include "client/doubt_tag.h"
#include "devices/route.h"

namespace freezeframe::devices {

// Of the sensor that a PMU had as it was then described. It is stored, so new fields go at the end.
struct MisreadSpan {
  PmuFacts pmu;
  DoubtedSpan span;
};

}  // namespace freezeframe::devices
