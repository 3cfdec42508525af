// When a writer sent its latest batches, so that it can time each replica's ack.
#pragma once

#include <algorithm>
#include <array>

#include "base/host.h"

namespace freezeframe {

class AckTimer {
 public:
  // Batches are numbered from 1, without gaps.
  void on_sent(Uptime now) { sent_at_[++sent_ % remembered] = now; }

  // For a batch too old to be remembered, it gives the age of the oldest that is.
  Duration age_of(std::uint64_t batch, Uptime now) const {
    if (batch == 0 || batch > sent_) return {};
    return now - sent_at_[(sent_ - std::min(sent_ - batch, remembered - 1)) % remembered];
  }

 private:
  static constexpr std::uint64_t remembered = 32;

  std::uint64_t sent_ = 0;
  std::array<Uptime, remembered> sent_at_;
};

}  // namespace freezeframe
