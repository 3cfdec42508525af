// What a hold keeps around its span, so that every read of that span still has all that it needs.
#pragma once

#include <algorithm>

#include "freezeframe/catalog.h"
#include "wire/epoch.h"

namespace freezeframe::directory {

// Enough for the derived channels of any grid: a few cycles, or a period of a sensor in `of`.
constexpr Duration hold_lead = std::chrono::milliseconds(250);

// A matrix's last row takes records that are timed up to this much late.
constexpr Duration hold_trail = std::chrono::milliseconds(1);

// Twice, since a read of events also needs the value of the last record before its span.
constexpr Duration lead_for(Duration looks_back) { return std::max(hold_lead, 2 * looks_back); }

inline void set_span(EventHold& hold, Hold span, Duration lead) {
  hold.from = std::min(span.from, std::max(span.from, beginning_of_time + lead) - lead);
  hold.to = std::max(span.to, std::min(span.to, end_of_time - 2 * hold_trail) + hold_trail);
  hold.lead = span.from - hold.from;
  hold.trail = hold.to - span.to;
}

}  // namespace freezeframe::directory
