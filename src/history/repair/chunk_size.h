// How much of a file to ask one source for at a time. Live batches share the link, and wait behind
// a chunk for as long as the link takes to carry it. So that time is kept short, whatever the link.
#pragma once

#include <array>

#include "base/host.h"

namespace freezeframe::storage {

// Now and then it asks for very little. The quickest such answer shows the round trip, and the
// quickest full one takes longer only for its size. A busy machine delays both alike.
class ChunkSize {
 public:
  explicit ChunkSize(std::size_t most);

  std::uint32_t next() const;
  void on_answer(std::size_t bytes, Duration took);

 private:
  static constexpr std::size_t answers_per_step = 10;  // The first two are probes.

  std::size_t most_;
  std::size_t size_;
  std::size_t answers_ = 0;
  std::size_t probes_ = 0;
  std::array<Duration, 8> round_trips_{};  // Of the last probes.
  Duration quickest_ = Duration::max();    // Of this step's full answers.
};

}  // namespace freezeframe::storage
