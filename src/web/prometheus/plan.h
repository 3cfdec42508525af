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
  enum class Keeps : std::uint8_t { last, greatest, least };

  Millis start = 0;  // Both are included.
  Millis end = 0;
  bool is_for_labels = false;  // It needs no sample.
  std::optional<Steps> steps;  // With none, it needs every record.
  bool has_range = false;      // As in `frequency[1m]`. Stale markers are then passed over.
  Keeps keeps = Keeps::last;   // Of several values in one millisecond.
  // If there is one, then of the samples up to it only the latest counts.
  std::optional<Millis> first_evaluated;
  bool is_of_one_instant = false;
};

// `lookback` is Prometheus's `--query.lookback-delta`.
Plan plan_for(const Selector& selector, Millis lookback, bool thins);

}  // namespace freezeframe::web::prometheus
