// Which samples a selector needs. See journal/dashboards-through-prometheus.md.
#pragma once

#include "web/prometheus/messages.h"

namespace freezeframe::web::prometheus {

// The instants at which Prometheus may evaluate a plain selector. They come in pairs, since its
// release 3 asks for a millisecond less before the first than release 2 does.
struct Steps {
  Millis first = 0;
  Millis step = 1;

  Millis instant(std::int64_t nth) const { return first + nth / 2 * step + nth % 2; }
  std::int64_t count_through(Millis last) const;
};

struct Plan {
  Millis start = 0;  // Both are included.
  Millis end = 0;
  bool is_for_labels = false;  // It needs no sample.
  std::optional<Steps> steps;  // With none, it needs every record.
};

// `lookback` is Prometheus's `--query.lookback-delta`. With none, nothing is thinned.
Plan plan_for(const Selector& selector, std::optional<Millis> lookback);

}  // namespace freezeframe::web::prometheus
