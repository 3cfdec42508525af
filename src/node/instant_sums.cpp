#include "node/instant_sums.h"

namespace freezeframe {
namespace {

// A reader that lacks one takes the slow path.
constexpr std::size_t sums_max = 512;

}  // namespace

std::optional<std::vector<RunningSum>> instant_sums(const Store& store, const Config& config,
                                                    Instant after, Instant through) {
  std::vector<RunningSum> sums;
  while (after < through && sums.size() < sums_max) {
    RunningSum all = first_sum;
    Instant same_through = through;
    for (const Stream& stream : config.streams) {
      if (!stream.writer_holds_frontier()) continue;
      const auto [seal, sum] = stream.floor > after
                                   ? Store::SealedSum{stream.floor, first_sum}
                                   : store.first_sealing(stream.id, after + Duration{1});
      if (sum == unknown_sum) return std::nullopt;
      all = sum_after(all, raw(sum));
      if (seal > after) same_through = std::min(same_through, seal);
    }
    sums.push_back(all);
    after = same_through;
  }
  return sums;
}

}  // namespace freezeframe
