#include "group/labels_steps.h"

#include <algorithm>
#include <limits>

namespace freezeframe::protocol {
namespace {

constexpr std::size_t steps_max = 16;
constexpr std::size_t steps_kept_apart = 4;

double nanoseconds_between(Instant from, Instant to) {
  return static_cast<double>(to.time_since_epoch().count()) -
         static_cast<double>(from.time_since_epoch().count());
}

// Joins the two neighbours that are closest for their age, so the list is finest near the present.
void thin_out(std::vector<LabelsStep>& steps) {
  auto best = steps.begin();
  double least = std::numeric_limits<double>::max();
  for (auto step = steps.begin(); step + 1 != steps.end() - steps_kept_apart; ++step) {
    const double blur = nanoseconds_between(step->since, step[1].bound) /
                        (nanoseconds_between(step[1].bound, steps.back().bound) + 1);
    if (blur >= least) continue;
    least = blur;
    best = step;
  }
  best[1].since = best->since;
  steps.erase(best);
}

}  // namespace

void note_labels_step(Config& config, std::uint64_t former, Instant clock) {
  const std::uint64_t version = config.settings.labels_version;
  if (version == former) return;
  std::vector<LabelsStep>& steps = config.labels_steps;
  // Release 0.8.0 notes no step, and its directory may lower the version.
  if (steps.empty() && former != 0)
    steps.push_back({former, beginning_of_time, config.bound, clock});
  std::erase_if(steps, [&](const LabelsStep& step) { return step.version >= version; });
  steps.push_back({version, config.bound, config.bound, clock});
  if (steps.size() > steps_max) thin_out(steps);
}

}  // namespace freezeframe::protocol
