#include "bench/report/recovery.h"

#include <algorithm>

namespace freezeframe::bench {

void Recovery::add(Elapsed instant, std::optional<Duration> lag) {
  const auto nth = static_cast<std::size_t>(std::max(instant, Elapsed{}) / step);
  if (nth >= steps_.size()) steps_.resize(nth + 1);
  steps_[nth] = std::max(steps_[nth], lag && *lag < quick_below ? Reads::quick : Reads::slow);
}

// A slow read shows that lag was too great until `quick_below` after its instant.
Duration Recovery::after(Elapsed end, Elapsed next_fault) const {
  Elapsed recovered = end;
  for (std::int64_t nth = std::max(end - quick_below, Elapsed{}) / step; nth < std::ssize(steps_);
       ++nth) {
    const Elapsed instant = nth * step;
    if (steps_[nth] == Reads::slow) recovered = std::max(end, instant + quick_below);
    if (steps_[nth] != Reads::quick) continue;
    const auto next = std::ranges::find_if(steps_.begin() + nth + 1, steps_.end(),
                                           [](Reads reads) { return reads != Reads::none; });
    if ((next - steps_.begin()) * step + quick_below >= next_fault) break;
  }
  return recovered - end;
}

}  // namespace freezeframe::bench
