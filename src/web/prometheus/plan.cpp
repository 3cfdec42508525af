#include "web/prometheus/plan.h"

namespace freezeframe::web::prometheus {

std::int64_t Steps::count_through(Millis last) const {
  if (last < first) return 0;
  return 2 * ((last - first) / step) + ((last - first) % step == 0 ? 1 : 2);
}

Plan plan_for(const Selector& selector, std::optional<Millis> lookback) {
  Plan plan{selector.start, selector.end};
  if (!selector.hints) return plan;
  const Hints& hints = *selector.hints;
  plan.is_for_labels = hints.function == "series";
  if (hints.start == 0 && hints.end == 0) return plan;
  plan.start = std::max(plan.start, hints.start);
  plan.end = std::min(plan.end, hints.end);
  if (!lookback || !hints.function.empty() || hints.range != 0 || plan.start != hints.start)
    return plan;
  const Millis first = hints.start + *lookback - 1;
  if (hints.step > 0 && first <= hints.end) {
    plan.steps = Steps{first, hints.step};
  } else if (hints.end == first || hints.end == first + 1) {
    // A longer span with no step is that of a subquery.
    plan.steps = Steps{hints.end};
  }
  return plan;
}

}  // namespace freezeframe::web::prometheus
