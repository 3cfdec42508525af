#include "history/blocks/planes_trial.h"

#include <algorithm>
#include <bit>

namespace freezeframe::storage {
namespace {

// zstd gains little on fewer, and the short runs of a crowded group must stay cheap to write.
constexpr std::size_t records_min = 128;

// Each loss in a row makes the rest four times as long.
constexpr std::size_t first_rest = 16;
constexpr std::size_t longest_rest = 256;

// Rises by one for each eighth of a doubling.
std::uint64_t size_class(std::uint64_t bits) {
  constexpr unsigned kept = 4;
  const unsigned dropped = std::max<unsigned>(std::bit_width(bits), kept) - kept;
  return (dropped << (kept - 1)) + (bits >> dropped);
}

}  // namespace

PlanesTrial::Rest& PlanesTrial::rest_of(const Run& run) {
  return rests_[std::uint64_t{run.layout} << 32 | size_class(8 * run.packed_size / run.count)];
}

bool PlanesTrial::is_due(const Run& run) {
  if (run.count < (longer_ ? 2 : 1) * records_min) return false;
  if (winners_.contains(run.sensor)) return true;
  Rest& rest = rest_of(run);
  if (rest.left == 0) return true;
  --rest.left;
  return false;
}

void PlanesTrial::note(const Run& run, std::size_t planes_size) {
  if (planes_size <= run.packed_size) {
    if (winners_.insert(run.sensor).second) rest_of(run) = {};
    return;
  }
  winners_.erase(run.sensor);
  Rest& rest = rest_of(run);
  rest.length = std::clamp(4 * rest.length, first_rest, longest_rest);
  rest.left = rest.length - 1;
}

}  // namespace freezeframe::storage
