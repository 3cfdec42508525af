#include "bench/load/random.h"

#include <algorithm>
#include <cmath>

namespace freezeframe::bench {

Zipf::Zipf(std::size_t count, double exponent) {
  double total = 0;
  for (std::size_t rank = 1; rank <= count; ++rank) {
    total += std::pow(static_cast<double>(rank), -exponent);
    running_total_.push_back(total);
  }
}

std::size_t Zipf::rank_at(double share) const {
  const auto found = std::ranges::upper_bound(running_total_, share * running_total_.back());
  return std::min<std::size_t>(found - running_total_.begin(), running_total_.size() - 1);
}

}  // namespace freezeframe::bench
