#include "history/upkeep/ages.h"

#include <algorithm>

namespace freezeframe::storage {
namespace {

using Mark = Ages::Mark;

// A steady run needs one, however long it is. Each stall or jump of the frontier needs two more.
constexpr std::size_t marks_max = 32;

// It makes no instant older than either of them does.
Mark joined(const Mark& first, const Mark& second) {
  const Duration between = second.count - first.count;
  return {second.through, second.count, std::min(second.knee, first.knee + between),
          first.first_count, std::max(second.best_knee, first.best_knee + between)};
}

// The share of an instant's age that the mark may leave out.
double error_of(const Mark& mark, Duration count) {
  const Duration error = std::min(mark.count - mark.first_count, mark.best_knee - mark.knee);
  return std::chrono::duration<double>(error) / (count - mark.count + 1ns);
}

}  // namespace

Ages Ages::of_base_at(Instant at) {
  return at > beginning_of_time ? Ages{.marks = {{at, 0ns, at, 0ns, at}}} : Ages();
}

void Ages::note(Instant stable) {
  if (stable <= through()) return;
  marks.push_back({stable, count, through(), count, stable});
  if (marks.size() <= marks_max) return;
  std::vector<double> costs(marks.size() - 1);
  for (std::size_t nth = 0; nth < costs.size(); ++nth)
    costs[nth] = error_of(joined(marks[nth], marks[nth + 1]), count);
  const auto first = marks.begin() + (std::ranges::min_element(costs) - costs.begin());
  first[1] = joined(first[0], first[1]);
  marks.erase(first);
}

Instant Ages::older_than(Duration age) const {
  Instant old = beginning_of_time;
  for (const Mark& mark : marks) {
    const Duration lacking = age - (count - mark.count);
    if (lacking > 0ns) return mark.knee - old > lacking ? mark.knee - lacking : old;
    old = mark.through;
  }
  return old;
}

}  // namespace freezeframe::storage
