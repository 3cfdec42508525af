#include "web/prometheus/plan.h"

namespace freezeframe::web::prometheus {

std::int64_t Steps::count_through(Millis last) const {
  if (last < first) return 0;
  return 2 * ((last - first) / step) + ((last - first) % step == 0 ? 1 : 2);
}

Plan plan_for(const Selector& selector, Millis lookback, bool thins) {
  Plan plan{selector.start, selector.end};
  if (!selector.hints) return plan;
  const Hints& hints = *selector.hints;
  plan.is_for_labels = hints.function == "series";
  if (hints.start == 0 && hints.end == 0) return plan;
  plan.start = std::max(plan.start, hints.start);
  plan.end = std::min(plan.end, hints.end);
  plan.has_range = hints.range != 0;
  if (plan.has_range && hints.function == "max_over_time") plan.keeps = Plan::Keeps::greatest;
  if (plan.has_range && hints.function == "min_over_time") plan.keeps = Plan::Keeps::least;
  if (plan.start != hints.start || (plan.has_range && hints.function != "last_over_time"))
    return plan;
  const Millis first = hints.start + (plan.has_range ? hints.range : lookback) - 1;
  if (first <= plan.end) plan.first_evaluated = first;
  if (plan.has_range) return plan;
  // A longer span with no step is that of a subquery.
  plan.is_of_one_instant = plan.first_evaluated && hints.end <= first + 1;
  if (!thins || !hints.function.empty()) return plan;
  if (hints.step > 0 && first <= hints.end) {
    plan.steps = Steps{first, hints.step};
  } else if (plan.is_of_one_instant) {
    plan.steps = Steps{hints.end};
  }
  return plan;
}

}  // namespace freezeframe::web::prometheus
