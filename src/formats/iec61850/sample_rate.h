// Finds a stream's rate from its sample counts, which start again at each second.
#pragma once

#include <optional>
#include <span>

#include "freezeframe/time.h"

namespace freezeframe::formats::iec61850 {

constexpr std::uint32_t sample_rate_max = 1'000'000;

struct Counted {
  std::uint32_t count = 0;
  Instant arrival;
};

class RateFinder {
 public:
  // Gives the rate if this sample shows it, and otherwise zero.
  std::uint32_t take(Counted sample) {
    const Counted before = last_;
    last_ = sample;
    return sample.count < before.count / 2 ? on_wrap(before, sample) : 0;
  }

 private:
  std::uint32_t on_wrap(Counted before, Counted after);

  Counted last_;
  std::optional<Counted> last_wrap_;  // The sample before it.
};

// For a capture that ends within its first second: the usual rate that fits their pace, or zero.
std::uint32_t rate_by_pace(Counted first, Counted last);

// The same, but to within a hundredth, by the promptest samples of each half. It needs 0.2 s.
std::uint32_t rate_by_promptest(std::span<const Counted> samples);

// Zero unless only grids of one frequency have that rate.
double usual_hertz_at(std::uint32_t rate);

// Whether the `rate_by_pace` is plainly another than this one.
bool belies(std::uint32_t rate, Counted first, Counted last);

// Whether a sample with this count came at a time of day that only another usual rate explains.
bool suggests_another_rate(std::uint32_t rate, std::uint32_t count, SensorTime came);

}  // namespace freezeframe::formats::iec61850
