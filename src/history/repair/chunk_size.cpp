#include "history/repair/chunk_size.h"

#include <algorithm>

#include "history/timing.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t probe_bytes = 1 << 10;
constexpr std::size_t probes_per_step = 2;
constexpr std::size_t first_bytes = 16 << 10;
constexpr std::size_t least_bytes = 2 * probe_bytes;
constexpr double change_max = 4;

}  // namespace

ChunkSize::ChunkSize(std::size_t most) : most_(most), size_(std::min(most, first_bytes)) {
  round_trips_.fill(Duration::max());
}

std::uint32_t ChunkSize::next() const {
  return static_cast<std::uint32_t>(answers_ < probes_per_step ? std::min(probe_bytes, size_)
                                                               : size_);
}

// The end of a file is shorter than was asked, and a source of release 0.10.0 sends more.
void ChunkSize::on_answer(std::size_t bytes, Duration took) {
  if (bytes != next() || most_ <= least_bytes) return;
  if (answers_++ < probes_per_step) {
    round_trips_.at(probes_++ % round_trips_.size()) = took;
    return;
  }
  quickest_ = std::min(quickest_, took);
  if (answers_ < answers_per_step) return;
  const Duration round_trip = std::ranges::min(round_trips_);
  const std::chrono::duration<double> delay = std::max<Duration>(quickest_ - round_trip, 1us);
  const double change =
      std::clamp(std::max(timing::chunk_delay_max, round_trip) / delay, 1 / change_max, change_max);
  size_ =
      std::clamp(static_cast<std::size_t>(change * static_cast<double>(size_)), least_bytes, most_);
  answers_ = 0;
  quickest_ = Duration::max();
}

}  // namespace freezeframe::storage
